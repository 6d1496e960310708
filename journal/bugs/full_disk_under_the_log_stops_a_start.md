# A full disk under the log stopped a start

**How it showed.** `up` and `hub` exited when their output went to a file on a full disk.

**Who found it.** An independent test of backups, keys and services.

**Cause.** The failure to print the first line was returned.

**Fix.** It is reported if that is possible, and the program goes on.

**Cost.** None.

**Test.** The story `stops/full_disk_under_the_log_stops_a_start`.
