# A wiped or restored laptop never caught up through the hub

**How it showed.** The story of this name, and the simulator's `a_founder_with_an_empty_disk…` and `a_laptop_that_is_restored_from_an_old_backup…`.

**Cause.** Any Report of the user's own was taken for the one just posted, and cleared the request and the gap.

**Fix.** Only the receipt of the latest post does that. An older Report that names what this laptop lacks is itself a gap.

**Cost.** None.

**Test.** `testing/mail-sim/tests/mailbox/delivery.rs`. Both failed before.

**Attack.** A second engineer read the fix and ran the random stories of `departure.rs` again, which have removals, wipes and restores, and tried nothing new.
