# A restored home waited again after a crash

**Found by** the audit.

**How it showed.** A restored laptop heard its colleagues, and was killed before any new work came. It waited for them all over again.

**Cause.** A copy got an anchor of its own only with its next inventory, or at a clean stop.

**Fix.** It gets one as soon as it is loaded. The inventory, which is saved first, says that it is still listening.

**Cost.** Those syncs come at the first load, and not later.

**Test.** The story `stops/restored_home_waits_again_after_a_crash`, which failed before.
