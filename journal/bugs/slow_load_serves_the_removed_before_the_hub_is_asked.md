# A slow load used up the wait for the hub

**Found by.** An independent test of removals and access, on real peers.

**How it showed.** After a crash, a laptop whose dossier took four seconds to load served a removed member before it had dialled the hub.

**Cause.** The 1.5 s for a silent hub ran from going online, and the hubs are not known until the dossier has loaded.

**Fix.** In [the gate](../gate.md), silence is counted from the dial, and the 30 s for a visit from the end of the load.

**Cost.** With a dead hub, the 1.5 s now follow such a load.

**Test.** The story `access/slow_load_serves_the_removed_before_the_hub_is_asked`, and `gate::nothing_leaves_a_dossier_that_must_be_loaded_to_name_its_hubs`.
