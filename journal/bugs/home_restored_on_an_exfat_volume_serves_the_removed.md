# A home that was restored on exFAT served the removed

**Found by** an independent test of disks and backups.

**How it showed.** The copy passed for the original, and sent new text to someone whom its owner had removed.

**Cause.** exFAT gives the time of writing as the change time, and every tool puts that back.

**Fix.** A witness is backdated, so that a real change time differs from its time of writing. If the two are equal, the volume is tried, and on one that keeps no change time only the file's number and birth count. Where there is no time of birth either, as under exfat-fuse, the number counts only for one mounting.

Listening at every load would have left such a home unable to send by itself. A witness outside the volume would have left a trace of a hidden home. Only exfat-fuse was tried, and no kernel's driver.

**Cost.** On Linux, a home on FAT or exFAT listens as a restored one does each time that its volume is reopened.

**Test.** The story `access/home_restored_on_an_exfat_volume_serves_the_removed`. It failed before.
