# A removed member pushed his removal out of a hub

**How it showed.** The story of this name, and the simulator's `a_removed_member_cannot_push_his_removal…`.

**Cause.** A full hub evicted notices like any parcel.

**Fix.** Notices go in a small post of their own, which the hub keeps in a shelter that is shared out by network, age and key (`shelter.rs`). A post whose share is full is stored unsheltered, since refusing it would let junk keep a removal out of an empty hub, and its poster is told that it is not safely left.

**Cost.** One more round trip for a removal. Up to a quarter of a hub cannot be evicted.

**Test.** `testing/mail-sim/tests/mailbox/delivery.rs`, which failed before, and `shelter.rs`, with urgent junk.
