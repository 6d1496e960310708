# A newcomer is warned of a loss that is none

**How it showed.** A tester attacked [loss_met_in_the_background_is_never_told](loss_met_in_the_background_is_never_told.md). A newcomer who had everything was told by her first `sync` that she might lack work, since older parcels had expired.

**Cause.** That fix made it. `join` reads the mailbox from its start, and the loss that it meets is kept for the next `sync`. The fix stays, since a real loss in silence was worse.

**Fix.** The loss opens [a gap](../gaps.md), and her first copy is the answer that ends it.

**Test.** `expiry::a_newcomer_is_not_warned_of_parcels_that_expired_before_her_time`.
