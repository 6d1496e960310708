# A backup is called complete without a dossier that lost its founding (open)

**Found by** an independent test of the fixes to access, disks and backups.

**How it showed.** The first block was spoilt, and the loss accepted. `excluded` offered the later statement, and `backup now` said complete. A restore brought only the older backup of that dossier, and named no lack.

**Cause.** `write_all` (`crates/tideline/src/backup/writing.rs`) passes over a dossier that is not complete, not damaged and has no operations. One that lost its founding is such a one once the loss is accepted, though it has stranded work.

**Fix.** A dossier that has ever been backed up is never passed over, so the backup fails until that copy is whole again.

**Cost.** Its stranded work is still in no backup meanwhile.

**Test.** The story `lost/backup_is_called_complete_without_a_dossier_that_lost_its_founding` is expected to fail.
