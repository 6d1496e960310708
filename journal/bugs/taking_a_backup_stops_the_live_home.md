# Taking a backup stops the live home

**How it showed.** After `tar --atime-preserve` or `cp -al` of a stopped home, that home took itself for a restored one, and sent a colleague nothing.

**Who found it.** An independent test of the operator's tools.

**Cause.** A copy is told by a file's change time alone, and those tools change the original's.

**Fix.** None yet.

**Test.** The story `stops/taking_a_backup_stops_the_live_home`.
