# A removed member's call on a Wi-Fi is answered (open)

**How it showed.** It was admitted in [the threat model](../../docs/THREAT_MODEL.md#someone-on-the-same-wi-fi): he learns that a colleague's laptop is on that network, and no text.

**Cause.** A call does not say who makes it, so that a newcomer is answered by colleagues who have not heard of her.

**Fix.** None. A second engineer worked out a call that proves its maker's key, and did not build it. The listener would answer all but those whom it knows to be removed, and he would call under a fresh key, as a newcomer does. To refuse that, a call must carry a chain of grants, which does not fit its packet. Even then he could dial the laptop's port and be shown its key, since the removed must be heard: that is how they learn of their removal and hand over their work.

**Cost.** None yet.

**Test.** `nobody_answers_a_removed_member_who_knows_the_dossier_and_their_key`, which is expected to fail. The other half of this admission [is fixed](preview_is_replayed_after_a_restart.md).
