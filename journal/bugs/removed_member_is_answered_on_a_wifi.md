# A removed member's call on a Wi-Fi is answered (open)

**How it showed.** It was admitted in [the threat model](../../docs/THREAT_MODEL.md#someone-on-the-same-wi-fi): he learns that a colleague's laptop is on that network, and no text. Likewise a recorded request for a preview is answered again if the listener restarts within the hour.

**Cause.** A call does not say who makes it, so that a newcomer is answered by colleagues who have not heard of her. The time of the last request is kept only in memory.

**Fix.** Not tried. A call would have to prove its maker's key, and a newcomer's her chain of grants.

**Cost.** None yet.

**Test.** `nobody_answers_a_removed_member_who_knows_the_dossier_and_their_key`, which is expected to fail. The replay has no test yet.
