# A copy that the removed person mends serves her at once, without hearing its hub

**Found by** an independent test of sync, hubs and disk damage.

**How it showed.** Ann's removal of Dee is left at the hub, and Ben has unsent notes. His disk spoils the dossier's first block, so his copy counts as half a first one. Dee
calls and mends it. In that same session it sends her the notes. The hub takes 0.8 s to answer, which is within its time.
It holds if nothing is spoilt.

**Cause.** In `tideline-node/src/mail/gate.rs`, `clear` let half a copy through since it sends nothing, and that clearance outlasted its completion.

**Fix.** A clearance says whether it was given to half a copy. A session that has only that one sends nothing from the moment at which the copy is
complete, until the gate has been passed again. The half cannot wait for its hubs beforehand, since their listing may be in the part that it lacks.

**Cost.** A direct `join` ends only when the dossier's hubs have been heard: a few round trips, or 1.5 s if one is dead.

**Test.** The story `access/copy_mended_by_the_removed_serves_her_at_once`.

**Still open, and not attempted.** A tester showed that the fix is incomplete. If the hub's first copy has expired, the half copy visits, cannot use the removal, and still counts the hub as heard
(`end_page` in `tideline-mailbox/src/visit.rs`). Once mended it serves her, and never goes back for that parcel. The story is `access/damaged_copy_reads_past_a_removal_at_the_hub`, which is expected to fail.
