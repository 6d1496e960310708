# A new admin could exclude work from before their appointment

**How it showed.** In an attack on [leaving a backlog out of appointments](removal_lost_with_its_authors_disk.md). Cy typed 1,000 keystrokes, synced with Bob, and then appointed Eve while offline. Eve revoked Cy, keeping nothing,
and all of it was excluded. It took an altered program, since `revoke --since` refuses.

**Cause.** The rule protects the past of a grant, and a grant left out its author's long work unless a connected colleague was known to hold it. That was so that a removal which followed the grant need not wait for the work.

**Fix.** There are three parts.

1. An appointment always links its author's backlog. Her other permission operations are signed beside it, and not after it, until a colleague is known to hold it (`dossier/own_backlog.rs`). So a removal still waits for neither.
2. An appointment never goes ahead as a notice by itself, as it did if its holder had once been revoked (`Permissions::urgent`). It arrives with its backlog or not at all.
3. While someone is barred no grant follows recent work, so an appointment is then refused, unless no admin is left to lift the bar (`permissions/risks.rs`).

**Cost.** The author's log of permissions forks once for each such appointment, which excludes nothing. Someone who is let back in as an admin waits for the backlog, as any new admin does, and the appointment is lost if the disk is lost first.
A senior who contests a removal that was signed beside an appointment, and has not been sent that, voids it. A vote for the appointment, or a charter that names its holder, must follow it, as in `replace-key` for a trustee.
If the disk is then lost before the backlog has gone, that vote is [stranded](removal_lost_with_its_authors_disk.md), and so is a removal that follows it. Appointments that an earlier version signed stay as they are, and their author can still undo such an exclusion by a contest.

**Test.** `lost_disk::an_admin_who_was_appointed_offline_cannot_reach_back_before_that`, which was expected to fail, and `consent::a_new_admin_cannot_reach_back_to_long_work_whether_or_not_a_colleague_held_it`.
`nobody_is_stranded_by_a_lost_removal_that_follows_an_unsent_appointment` is unchanged, and the three tests after it try what may come between. `nobody_is_stranded_by_a_lost_readmission` holds the second part, and
`moving_origin::nobody_is_appointed_while_a_member_is_barred` the third.

**A tester's attack.** It held. After 300 kB of backlog and an appointment, in seven orders, a removal was sent over a line that died after 40 kB. In over 30 runs in which the cut took, it was never stranded; in 3 no word came at all. The reach-back itself needs an altered program, and was only read.
