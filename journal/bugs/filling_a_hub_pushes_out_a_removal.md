# A removed member pushed his removal out of a hub

**How it showed.** The story of this name, and the simulator's `a_removed_member_cannot_push_his_removal…`.

**Cause.** A full hub evicted notices like any parcel.

**Fix.** Notices go in a small post of their own, which the hub keeps in a shelter that is shared out by network, age and key (`shelter.rs`). A post whose share is full is stored unsheltered, since refusing it would let junk keep a removal out of an empty hub, and its poster is told that it is not safely left.

**Cost.** One more round trip for a removal. Up to a quarter of a hub cannot be evicted.

**Test.** `testing/mail-sim/tests/mailbox/delivery.rs`, which failed before, and `shelter.rs`, with urgent junk.

**Attack.** A second engineer found three more ways, each now with a test in `shelter.rs`. The grants before a removal could be pushed out, and the notice was then of no use: it now carries all of its past that a member has not reported holding, up to 1 MiB. Four networks could fill the shelter for everyone: networks that hold little now have a reserve, so a third of a hub cannot be evicted. And an admin who had used her quota was refused: a sheltered post is now taken beyond it.

A later check asked whether storing a post unsheltered, in place of refusing it, lets an admin be told that a removal is left which a flood then pushes out. It does not, with the shelter empty, partly full or full, and across a restart and later posts (`an_admin_is_never_told_that_a_removal_is_left_which_can_be_pushed_out`).
