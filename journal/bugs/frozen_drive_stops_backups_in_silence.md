# A backup drive that hangs stops backups with no warning (open)

**Found by** an independent test of the operator's tools.

**How it showed.** The driver of the backup's volume was frozen. The next backup began and never ended. With the last complete one 48 hours old, `/api/backup` gave no failure and `is_overdue: false`, so the editor had no banner. `backup to` another folder had no answer in a minute.

**Cause.** `back_up` (`crates/tideline/src/backup/mod.rs`) holds `turn` with no deadline, and `back_up_to` waits for it. `is_overdue` needs a failure, which only an attempt that ends can give.

**Open.**

**Test.** The story `stops/frozen_drive_stops_backups_in_silence` is expected to fail.
