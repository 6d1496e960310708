# A removal was starved by another dossier's upload

**Found by** looping the story of [an earlier fix](removal_waits_behind_an_upload_to_the_hub.md), with a trace of every packet.

**How it showed.** In 2 runs of 60, a removal was not at the hub after ten seconds, while an import of another dossier went up a line of 300 kbit/s.

**Cause.** The removal had a connection of its own, but the upload kept the router's queue full, and that holds only three packets. The new connection lost its
handshake and its request several times running, and QUIC doubles its wait each time. After six seconds the path was judged stuck, and both connections were made
again through the relay, where they competed as before.

**Fix.** A request on the way to posting a change of permissions claims the line to its hub once it has been unanswered for 1.5 s (`mail/claim.rs`). Every dossier's
fetch or post of work there is dropped, and begins again when the claim ends. No claim lasts beyond ten seconds from the change, so a hub that refuses it starves no upload.

| | Runs | Seconds until a colleague could collect it: median | Worst | Over ten |
|---|---|---|---|---|
| Before | 28 | 4.0 | 13.4 | 3 |
| After | 31 | 3.1 | 4.9 | 0 |

**Cost.** The dropped request is made again: about a megabyte for a post, or two for a fetch. On a line whose requests take over 1.5 s anyway, each change of permissions costs that.
Uploads to other hubs and to peers do not give way.

**Test.** `an_upload_gives_way_only_to_a_late_request_and_not_for_ever`, and the story `access/removal_waits_behind_another_dossiers_upload`, which held in 120 runs of 120, and is in CI again.

**A tester's attack.** It broke. After `revoke --everywhere` in six dossiers on the field link, a typed word took 13 s to reach the hub, against 6 s before. The claim dropped
even a tiny post, whose visit then listed the mailbox again, and so renewed the claim. Now a dossier stops claiming once its urgent post is answered, and posts of up to 16 KiB
do not give way. The story is `stops/removals_keep_their_claim_on_the_line_for_ten_seconds`.
