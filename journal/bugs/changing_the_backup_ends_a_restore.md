# Changing the backup ends a restore (open)

**Found by** an independent test of the fixes to access, disks and backups.

**How it showed.** A new laptop was restoring from a slow stick. `backup off` returned after five seconds, and none of eight exhibits came back. The next backup was called complete. `backup to` another folder left them pending, and every backup failed until the stick was chosen again.

**Cause.** `back_up_to` (`crates/tideline/src/backup/mod.rs`) calls off any attempt that holds the turn for five seconds, though it may be a restore that is making progress. It then removes the record with `to_restore`, or points that at a folder which lacks those files. It used to wait.

**Fix.** An attempt that has files to restore is waited for, and never called off.

**Cost.** If the drive hangs during a restore, a change of folder waits until the peer is restarted.

**Test.** The story `lost/changing_the_backup_ends_a_restore` is expected to fail.
