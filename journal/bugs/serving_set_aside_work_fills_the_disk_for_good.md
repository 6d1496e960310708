# Serving set-aside work filled the disk for good

**How it showed.** With 5 MB set aside and 3 MB free, a colleague's sync took all the room. No edit could be saved, even after restarts.

**Who found it.** An independent test of set-aside work.

**Cause.** Loading the work always led to writing it again. A copy that failed kept the packs that it had written, and each start tried again.

**Fix.** Sound packs that are only served are not written again. A copy is one transaction, so one that fails leaves nothing.

**Cost.** That transaction passes whole through the write-ahead log, so a large rewrite briefly needs more room. Work set aside in format 6 or earlier is still rewritten once.

**Test.** The story `stops/serving_set_aside_work_fills_the_disk_for_good`.
