# A fetch gave up without dialling

**Found by** a census of the stories under load: `stops/stopped_container_breaks_off_a_fetch` failed 6 times in 140.

**How it showed.** The holder closed a connection, and the fetch failed at once.

**Cause.** A connection that has ended is listed until its task has run. `link_to` handed it out meanwhile, which could use up all five tries.

**Fix.** `link_to` passes over it.

**Cost.** None.

**Test.** That story, under `make soak`: 0 failures in 128 afterwards.
