# A restored home discounted its colleagues at a hub that had been wiped

**Found by** an independent test of restored homes and hubs.

**How it showed.** A hub lost its disk, and everyone came back to it. A home that was then restored from before the loss left no work there for hours.

**Cause.** A parcel of the user's own, at a hub with an unknown disk, may mean that the disk is an old one. So the posters there were rightly not counted, but nothing asked them to post again.

**Fix.** The laptop reports a gap, which each colleague answers at their next visit (`testimony.rs`).

**Cost.** One more round of visits than at a hub that has lost nothing.

**Test.** `restored::it_asks_them_to_if_they_have_all_been_there_since_it_was_wiped`.
