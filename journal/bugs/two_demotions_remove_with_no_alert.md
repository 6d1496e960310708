# Two demotions removed someone, with no alert

**How it showed.** `wrong/two_demotions_remove_with_no_alert`: two admins each made her an editor, and she was removed.

**Cause.** Each revocation closes the other's concurrent grant. That is the rule, and it stays.

**Fix.** An alert says so when every revocation that closes someone's last seat came with a grant that stands, and offers the lowest of those roles.

**Cost.** What she wrote meanwhile must still be restored by hand, as the alert says.

**Test.** `dead_ends::two_demotions_that_add_up_to_a_removal_are_mended_in_one_step`.

**Attack.** A second engineer read the fix and found no fault, but tried nothing new.
