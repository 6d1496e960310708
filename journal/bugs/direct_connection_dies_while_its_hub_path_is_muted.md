# A sound, idle connection ended soon after it became direct

**How it showed.** `a_direct_connection_stops_sending_through_its_hub_and_lives_on` failed in CI, with "the peer stopped answering". Run 120 times
at once, it failed 12 times, and 8 times on `27b17ac`. A real peer would dial again.

**Cause.** The dialler mutes the path through the hub so that QUIC gives it up. QUIC's pings may take either path. We infer that they took the
muted one, so that the listener heard nothing for too long.

**Fix.** While that path is muted, the dialler sends an empty datagram each second (`tideline-net/src/hubs/leaving.rs`). The test, unchanged, then passed 120 times of 120.

**Cost.** Fifteen small packets and their answers, for each muting.

**Test.** `none_of_many_connections_falls_silent_while_its_hub_path_is_muted`. It failed 9 times of 12 without the fix, and never in 12 with it.
[Another fault](new_direct_path_never_works.md) was found on the way.

**Attack.** A second engineer, by reading only, found no way for it to keep a dead connection open, fill a buffer or undo the muting, and had the
new test excuse fewer of those other faults.
