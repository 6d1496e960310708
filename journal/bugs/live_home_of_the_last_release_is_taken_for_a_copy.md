# A live home of 0.2.0 is taken for a copy

**Found by** an independent test of the upgrade.

**How it shows.** Ben backs up his 0.2.0 home with `cp -al` or `tar --atime-preserve`, or runs `chmod -R` on it, and upgrades. He restores nothing. In an older dossier
that he then joins through a colleague, he sends nothing until he has heard a second member or a hub, or has vouched for one. The home stays a copy for good. After `cp -a` all is well.

**Cause.** An anchor of 0.2.0 holds only a change time, which those tools alter. Store succession.rs `heed_earlier_anchors` believes it.

**Open.** It has no story, since only the program of 0.2.0 can make such a home in place.
