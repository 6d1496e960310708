# The latest recovery phrase did not open an earlier backup

**Found by** an independent test of disks and backups.

**How it showed.** `seal` presented the new phrase as no different from the old, so the old paper was thrown away.

**Cause.** A copy can be opened only by the phrases of its day, and nothing said so.

**Fix.** The command and the editor say to keep the earlier words for earlier backups. No new phrase can be made to open a copy that exists already.

**Cost.** None seen.

**Test.** The story `lost/latest_recovery_phrase_does_not_open_an_earlier_backup`. It failed before.
