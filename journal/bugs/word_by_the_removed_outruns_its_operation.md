# Word that a removed person passes on outruns its operation

**How it showed.** In the promise check's profile `remover_out_and_lost`, five times in eight. An admin on a line of 10 kB/s removed an editor and then herself, and lost her disk as word of that arrived. She stayed neither in nor out.

**Cause.** An outsider is told of some operations that he may not be sent, even [bare](removal_lost_with_its_authors_disk.md), since they link text from after his removal: that his remover has left, a vote on his removal,
or a removal that is concurrent with his own. His frame is the shortest on her line, and he passes it on before any member has been sent theirs.

**Fix.** While any member is connected, an outsider's notices wait until one of those is known to hold each such operation of the user's own, or for three seconds (`session/outsider.rs`). A post already had the members' parcels first.

**Cost.** The removed may hear up to three seconds later, though they are cut off at once. From the delay they can tell that some member is connected, and about when that member had caught up.

**What that left.** If only an outsider could be reached, he was told at once, and the word was stranded if its author's disk was lost before she met a member. Several of the audit's storms ended so.
No member can apply the operation without the text that it follows, and only the outsider is left to bring that. So he must be sent that text, or not be told, or the operation must not follow it.

| Way | What was held against it |
|---|---|
| Tell him nothing until a member holds the operation | It was built, by letting the wait above last for ever, and 10 of the 63 tests of access that were run failed. A laptop cannot tell a lone meeting from a lost one, and the operation is often his own removal, of which he would then never learn. Where it is another's, he could pass his own past on to her. The removal would also be lost whole with the disk, and its subject served for ever with no alert, where now she is cut off. |
| Send him the text, sealed for the members | What he is sent would then depend on what he may not read, at least in its length and in how many members there are, and he would hold it for any key that he later came by. And he can pass on the notice without it, so this would help only where he is honest. Where a hub can be reached, its mailbox does the same already. |
| Have the operation link no such text | The rule has an honest revocation follow all that its author had seen count of others' work, and an admin who leaves must keep her own. The names of those edits would show him who has written, and how much. |

**Second fix.** The second way, as an [envelope](../envelopes.md). An altered program can still pass on the notice without it, for proof that he can check is proof that he can show.

**Test.** `lost_disk::nobody_is_stranded_by_word_that_only_a_removed_person_passes_on`, and the seven that follow it.

**A tester's attack.** It held, in one run. With every member paused the outsider was told within the 3 s and got no text, and the members then agreed. No disk was lost.
