# Taking a backup stops the live home

**How it showed.** After `tar --atime-preserve` or `cp -al` of a stopped home, that home took itself for a restored one, and sent a colleague nothing.

**Who found it.** An independent test of the operator's tools.

**Cause.** A copy is told by a file's change time alone, and those tools change the original's.

**Fix.** The anchor also holds its witness's inode, time of birth and time of writing, and either record will do. A backup made of hard links shares all three, so a witness that
has other links is emptied when its turn ends.

**Cost.** A restoring that writes into the same files and puts their times back goes unnoticed if no permission has changed since the backup, as one of only the files that differ always did.
A file system with no times of birth behaves as before.

**Test.** The story `stops/taking_a_backup_stops_the_live_home`, and `anchor::only_a_home_that_was_put_back_is_taken_for_a_copy`.
