# A colleague was said to hold stranded work

**Found by** an independent test of disks and backups.

**How it showed.** `status` said that he held all that she had saved, while some was only on her failing disk.

**Cause.** What a partner lacks is counted in the graph, and stranded work is outside it.

**Fix.** While there is damage, or any passage waits to be restored, it says "holds all that counts".

**Cost.** None seen.

**Test.** The story `wrong/colleague_is_said_to_hold_stranded_work`. It failed before.
