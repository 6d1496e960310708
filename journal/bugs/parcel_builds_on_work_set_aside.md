# Work was "left at the hub" for a member who could collect none of it

**How it showed.** A tester of the core found it with random errands on real peers. Bob let Cat back in and was told that his work was left at the hub. Cat visited twice, took his notices and no pack,
and was still told that she was removed. It mended only once she had reported and he had visited again.

**Cause.** A poster leaves out what a recipient is covered for, and coverage includes excluded work. But the recipient may have declined that, or set it aside since, and no label says so. Cat had set aside one excluded edit of Ann's.
Bob's pack did not build on it. It linked an earlier edit of Ann's, but counted back to that from the last one that Cat was believed to hold, so she could not read it. Her readmission had no part in it.
A pack that really does build on such work failed in the same way.

**Fix.** A pack for the members' mailbox names nothing outside its own past, as a block on disk already did. And if a member's needed pack lacks an ancestor, the same visit brings back what is set aside,
goes back for the members' excluded work that it had declined, and tries the pack again (`spared.rs`).

**Cost.** A parcel that lacks an ancestor for another reason, such as a hub that hides one, now also has a laptop load what it has set aside until it is next started, and rewrite its log. It also takes, within the quotas,
the excluded work that members have left for it since its last report. A member could already cause both. The record of a mailbox is a few bytes longer, and earlier ones are read.
If the visit is cut off before its second try, the work comes as it did before, after a report.

**What remained.** The visit did not go back for [a parcel whose poster has been removed](parcel_builds_on_a_removed_posters.md).

**Test.** The first three in `testing/mail-sim/tests/mailbox/spared.rs`.

**A tester's attack.** The first story was replayed, and six others were played through a real hub with 3 MB of excluded work or a small control. The removed person never read what was written after her removal. It held for a demotion, but not where the missing ancestor was left at the hub by someone whom the recipient knew to be removed, and whose work she had set aside. She then lacked a colleague's edit until he visited again, in three runs of three.
