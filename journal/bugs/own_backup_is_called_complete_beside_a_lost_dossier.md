# A backup is called complete beside a dossier whose history is lost

**Found by** an independent test of the operator's tools.

**How it showed.** A dossier's log was lost, with an edit that was in no backup. `backup now` exited 0 and said that the backup was complete, though it fails when only that edit is lost. It also wrote a list without the dossier. With that dossier's file then gone from the folder, a restore brought back nothing of it and named nothing as missing.

**Cause.** `is_own` in `write_all` (`crates/tideline/src/backup/writing.rs`) skips a copy that is incomplete and has no operations, as a join that has not begun. It does not look at `damaged`. The list is made afresh from the dossiers that pass.

**Fix.** A damaged copy is never passed over. A dossier that cannot be written fails the attempt, keeps its entry on the list, and has its files read back.

**Cost.** None seen.

**Test.** The story `wrong/own_backup_is_called_complete_beside_a_lost_dossier`. It failed before.
