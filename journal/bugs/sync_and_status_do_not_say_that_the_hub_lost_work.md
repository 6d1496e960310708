# `sync` and `status` did not say that the hub had lost work

**Found by** an independent test of disks and backups.

**How it showed.** Only *What changed* said so.

**Cause.** The sentence was made only for the status's `doubt`.

**Fix.** The same sentence is among the caveats of the status and of a sync.

**Cost.** None seen.

**Test.** The story `wrong/sync_and_status_do_not_say_that_the_hub_lost_work`. It failed before.
