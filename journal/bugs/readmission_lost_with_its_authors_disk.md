# A readmission was stranded when its author's disk was lost

**How it showed.** In one of CI's storms, an admin endorsed a removal and gave its subject her role again. Within a second his disk and the remover's were both put back to older copies.
Everyone kept the two notices, and nobody had their operations. She was served as a member, her edits did not count, and every member's alert said so.

**Cause.** A grant to someone who was ever revoked goes ahead as a notice, and the grant of an admin linked all of its author's unsent work. A vote that is told with such a grant goes in the same pack,
which is applied whole or not at all, so it was stranded too. We reproduced that, but no longer have that storm's record. With two disks lost, the vote may instead have linked an edit that only they held.

**Fix.** At first the grant of an admin [left out a long backlog](removal_lost_with_its_authors_disk.md), as every other permission operation does. That [let the new admin exclude it](new_admin_reaches_back_to_a_backlog.md),
so such a grant links the backlog again, and no longer goes ahead as a notice.

**Cost.** An admin's readmission waits for the backlog, and is lost whole if the disk is lost first. What remains is as for a removal.

**Test.** `nobody_is_stranded_by_a_lost_readmission` and `a_vote_is_not_stranded_with_the_readmission_that_follows_it`, in the sync crate's `lost_disk.rs`.

**Attack.** A second engineer lost the disk at a random moment in 1,500 simulated readmissions: to each role, online or not, behind any backlog or a colleague's long work, sometimes removed again, and heard by a member, the person, or both.
In 882 she was back, and nobody was stranded. Two other paths did strand an operation: [from a copy that withholds its work](damaged_copy_announces_a_removal_alone.md), which is fixed, and
[the loss of two disks](removal_lost_with_its_authors_disk.md), which has since been fixed.
