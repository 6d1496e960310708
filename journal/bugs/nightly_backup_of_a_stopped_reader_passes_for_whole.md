# The nightly backup of a stopped reader passed for whole

**Found by** an independent test of disks and backups.

**How it showed.** It held "the whole history", though the reader had heard nobody for a week.

**Cause.** Nothing recorded when a copy last synced.

**Fix.** That is recorded. After a day with nobody heard, `status`, the Sync screen and `bundle write` say that the copy may be stale, and for how long. The bundle is called whole only as of then.

The command still succeeds, since an office that works by bundles alone would otherwise fail every day.

**Cost.** One small write an hour for each dossier that syncs.

**Test.** The story `wrong/nightly_backup_of_a_stopped_reader_passes_for_whole`. It failed before.
