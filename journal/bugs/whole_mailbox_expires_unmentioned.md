# No `sync` says that a whole mailbox has expired (open)

**How it showed.** A tester attacked [loss_met_in_the_background_is_never_told](loss_met_in_the_background_is_never_told.md), and let every parcel expire. Ben lacked Ann's edit, and was warned only of a possible change of hubs.

**Cause.** A hub forgets an emptied mailbox, so its next page is a restart, which is not taken for a loss.

**Fix.** None was tried, since it was found too late for a fix to be attacked and checked. A restart should be told too, if the laptop had read that mailbox before.

**Test.** The story `wrong/sync_does_not_say_that_a_whole_mailbox_has_expired`, which is expected to fail.
