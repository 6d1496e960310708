# Two processes that made one home at once could fail on Windows

**Found by** a full run of CI, in which `processes_that_race_on_first_use_get_one_key` failed under Wine, and nothing else did.

**How it showed.** One process said "Insufficient buffer". With eight copies of the test at once, 33 runs in 163 failed so.

**Cause.** Each process closes the new folder to other users. Reading or setting its access list first measures the descriptor and then reads it, and another process lengthened it in between.

**Fix.** Both calls are made again on that one error, up to sixteen times. Mending only the reading left 20 failures in 263. With both, there were none in 299.

**Cost.** None.

**Test.** That test, which now also prints a process's error. Only Wine is known to show this.
