# A restored backup waits for work that has come

**Found by** an independent test of the latest fixes.

**How it shows.** Ann's parcel expires before the archive collects it. The archive is restored from a backup that awaits that work. The hub then brings the work, and the archive reads Ann's whole bundle too. Its backups still fail.

**Cause.** tideline history/transfer.rs, `brings_rest`, wants a bundle that adds operations, and no answer at a hub ends the wait.

**Fix.** A later whole bundle ends the wait, even if it adds nothing. So does [an answer at a hub](restored_short_backup_passes_after_any_sync.md).

**Test.** The story `stops/restored_short_backup_waits_for_work_that_has_come`, which failed before.
