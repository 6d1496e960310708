# A restored home said "left" of a hub that had lost the work

**How it showed.** The home had seen the hub fail after its backup. Restored, it said that all was left there.

**Who found it.** An independent test of an earlier build.

**Cause.** It believed the backup's last visit.

**Fix.** A load that finds a restored copy records a doubt of every hub.

**Cost.** A restored home says "left" only after a visit.

**Test.** The story `wrong/restored_home_says_left_at_a_hub_that_lost_it`.
