# A backup is not written again for stranded work (open)

**Found by** an independent test of the fixes to access, disks and backups.

**How it showed.** The first block after a backup was spoilt, and the loss accepted. `backup now` said complete, and a restore lacked the stranded statement. With one sound edit before the spoilt one, it had it.

**Cause.** `write_what_is_due` (`crates/tideline/src/backup/writing.rs`) takes a history for current if its count of operations and its digest are unchanged. Stranded work changes neither.

**Fix.** Accepting a loss marks the dossier's backup as out of date.

**Cost.** One more writing of its history.

**Test.** The story `lost/backup_is_not_written_again_for_stranded_work` is expected to fail.
