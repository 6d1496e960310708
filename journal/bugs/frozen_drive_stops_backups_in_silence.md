# A backup drive that hangs stops backups with no warning

**Found by** an independent test of the operator's tools.

**How it showed.** The driver of the backup's volume was frozen. The next backup began and never ended. With the last complete one 48 hours old, `/api/backup` gave no failure and `is_overdue: false`, so the editor had no banner. `backup to` another folder had no answer in a minute.

**Cause.** `back_up` (`crates/tideline/src/backup/mod.rs`) holds `turn` with no deadline, and `back_up_to` waits for it. `is_overdue` needs a failure, which only an attempt that ends can give.

**Fix.** An attempt that has run for 30 seconds is reported, if the last complete one is a day old. A change of folder calls an attempt off after five seconds. No step writes a record once it has waited for the drive, so one that wakes later undoes nothing.

**Cost.** A thread stays with the dead drive. A long, healthy backup after a day without one is reported too, until it ends.

**Test.** The story `stops/frozen_drive_stops_backups_in_silence`. It failed before.
