# An exhibit that left by the relay cut off everyone else

**Found by.** An independent test of removals and access, on real peers.

**How it showed.** While one colleague fetched a film through the relay, the holder's edits took over 30 s to reach another.

**Cause.** They waited behind [the same queue](removal_does_not_cut_off_a_relayed_exhibit.md).

**Fix.** The same ceiling.

**Cost.** As there.

**Test.** The story `stops/exhibit_leaving_by_the_relay_cuts_off_everyone_else`, and `stops/relayed_exhibit_holds_up_edits`.
