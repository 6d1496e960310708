# A home that was once copied cannot vote in a new dossier

**Found by** an independent test of the fixes to restored homes, Search and versions.

**How it shows.** Ben's home was once copied to a new laptop. Later Ann founds a dossier with three trustees, and he joins from her, by her ticket.
Cy has lost her laptop, and the other two vote her out. Ben's vote is refused until he has synced with Cy, for fear of votes that he cannot have cast.
With CONTROL=1 his home was never copied.
The program from before those fixes does not do this.

**Cause.** store anchor.rs writes `first-folder` only once, so `is_copy` holds for ever, and every first copy counts as having forgotten votes.

**Fix.** That of [its sibling](once_copied_home_waits_in_a_new_dossier.md), with the same cost and limit.

**Test.** The story `stops/once_copied_home_cannot_vote_in_a_new_dossier`, which failed before.
