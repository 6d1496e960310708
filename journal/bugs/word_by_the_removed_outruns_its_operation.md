# Word that a removed person passes on outruns its operation (partly open)

**How it showed.** In the promise check's profile `remover_out_and_lost`, five times in eight. An admin on a line of 10 kB/s removed an editor and then herself, and lost her disk as word of that arrived. She stayed neither in nor out.

**Cause.** An outsider is told of some operations that he may not be sent, even [bare](removal_lost_with_its_authors_disk.md), since they link text from after his removal: that his remover has left, a vote on his removal,
or a removal that is concurrent with his own. His frame is the shortest on her line, and he passes it on before any member has been sent theirs.

**Fix.** While any member is connected, an outsider's notices wait until one of those is known to hold each such operation of the user's own, or for three seconds (`session/outsider.rs`). A post already had the members' parcels first.

**Cost.** The removed may hear up to three seconds later, though they are cut off at once. From the delay they can tell that some member is connected, and about when that member had caught up.

**What remains.** If only an outsider can be reached, he is told at once, and the word is stranded if its author's disk is lost before she meets a member. A storm of the audit has ended so, two seconds after a restart.
To tell him nothing was not built. Two admins who have removed each other are each the other's outsider, and only this word settles their duel. He would also pass on what he may read to someone who is removed.

**Test.** `lost_disk::nobody_is_stranded_by_word_that_only_a_removed_person_passes_on`, which was expected to fail, and the two that follow it. `nobody_is_stranded_by_word_that_could_reach_only_a_removed_person` is expected to fail.

**A tester's attack.** It held, in one run. With every member paused the outsider was told within the 3 s and got no text, and the members then agreed. No disk was lost.
