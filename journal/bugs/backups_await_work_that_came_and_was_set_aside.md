# Backups awaited work that had come, and was set aside

**Found by** an independent test of [the fix for a readmitted editor's work](backup_passes_for_whole_without_a_readmitted_editors_work.md).

**How it showed.** The reader finished a sync with Dee. She was removed, her long work was set aside, and she was let back in. After a restart all its backups failed, for work that it held.

**Cause.** The record of awaited work went on naming what had come, to spare a write. Such a name, short of a tip that is set aside, now counts as missing.

**Fix.** The record is rewritten without it, when the session ends or the dossier is loaded.

**Cost.** One more small write after a catch-up, which does not wait for the disk.

**Test.** The story `stops/backups_await_work_that_came_and_was_set_aside`, which failed before.
