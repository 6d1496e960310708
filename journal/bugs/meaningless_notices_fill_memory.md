# A reader's meaningless notices took memory without bound

**How it showed.** `protocol::a_readers_notices_that_mean_nothing_do_not_fill_a_peers_memory`: 2 MB a second.

**Cause.** A session remembered the id of every notice that its peer had brought, so as not to tell it back, even if it was never held.

**Fix.** It forgets those that are not held once there are 8,192 of them. No notice is dropped.

**Cost.** A notice that waited long for its past may be told back once.

**Test.** The one that showed it.

**Attack.** A second engineer found that [the notices which wait](waiting_notices_fill_memory.md) had a limit only for each stream.
