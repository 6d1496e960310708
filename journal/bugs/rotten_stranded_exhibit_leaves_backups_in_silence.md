# A rotten stranded exhibit left backups in silence

**Found by** an independent test of disks and backups.

**How it showed.** `verify` and the backup passed without the file.

**Cause.** The list of files that must be sound had those that count and the excluded ones, but not the stranded.

**Fix.** It has those too, unless they are dismissed. `verify`, `bundle write` and the backup read that list.

**Cost.** None seen.

**Test.** The story `lost/rotten_stranded_exhibit_leaves_backups_in_silence`. It failed before.
