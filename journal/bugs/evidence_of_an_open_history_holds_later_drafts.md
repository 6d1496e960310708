# Evidence from an open History held later drafts

**Found** by an independent test of evidence. History stayed open while 8 MB was set aside. It showed "denies", and its evidence read "ADMITS".

**Cause.** The page knew a version by a count of operations. Setting work aside renumbered them, and too large a count was taken for the present.

**Fix.** The page acts on [positions](../positions.md), which stand for one set of ids. Counts no longer shift either.

**Cost.** One more request for each move of the slider. A version in which set-aside work counted, and any evidence, loads that work.

**Test.** `positions::every_version_reads_the_same_once_work_is_set_aside_and_once_it_is_back` and `a_position_that_a_restored_home_never_held_is_refused`.
