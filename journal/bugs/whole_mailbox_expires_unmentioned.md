# No `sync` says that a whole mailbox has expired

**How it showed.** A tester attacked [loss_met_in_the_background_is_never_told](loss_met_in_the_background_is_never_told.md), and let every parcel expire. Ben lacked Ann's edit, and was warned only of a possible change of hubs.

**Cause.** A hub forgets an emptied mailbox, so its next page is a restart, which is not taken for a loss.

**Fix.** The hub remembers an emptied mailbox and how far it has lost parcels, which opens [a gap](../gaps.md).

**Test.** `expiry::every_sync_and_status_says_that_a_whole_mailbox_has_expired_until_its_author_answers`.
