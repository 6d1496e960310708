# A backup passed for whole after a killed sync

**How it showed.** The reader was killed while it took a long report, and its next backup passed without it.

**Who found it.** An independent test of an earlier build.

**Cause.** What a catch-up lacked was recorded only as it ended.

**Fix.** It is recorded as soon as it is shown, and again only when all that was recorded has come.

**Cost.** One small file is written, with no wait for the disk, for each catch-up that brings something.

**Test.** The story `wrong/backup_passes_for_whole_after_a_killed_sync`.
