# A newcomer is warned of a loss that is none (open)

**How it showed.** A tester attacked [loss_met_in_the_background_is_never_told](loss_met_in_the_background_is_never_told.md). A newcomer who had everything was told by her first `sync` that she might lack work, since older parcels had expired.

**Cause.** That fix made it. `join` reads the mailbox from its start, and the loss that it meets is kept for the next `sync`. The fix stays, since a real loss in silence was worse.

**Fix.** None was tried, since it was found too late for a fix to be attacked and checked. A loss should be forgotten when a first copy becomes whole.

**Test.** The story `wrong/newcomer_is_warned_of_a_loss_that_is_none`, which is expected to fail.
