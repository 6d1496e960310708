# A command served the removed before it had read the hub

**Found by.** An independent test of removals and access, on real peers.

**How it showed.** With no peer running, Ben's `sync` gave his new text to Mal, who dialled him through the relay while her removal was waiting at that hub.

**Cause.** A command's peer is manual, and the wait for hubs was switched off for manual peers, since they make no visit that could end it.

**Fix.** Now [the gate](../gate.md) asks the hubs itself, so it applies to every peer.

**Cost.** `sync --with` takes a round trip to the hubs, or 1.5 s if one is dead. A manual peer collects from a hub that has a new alarm.

**Test.** The story `access/sync_serves_the_removed_before_it_reads_the_hub`, and `gate::nothing_leaves_while_a_removal_waits_at_the_hub`.
