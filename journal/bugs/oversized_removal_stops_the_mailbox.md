# An admin's 14 MB of grants stopped the mailbox for good

**How it showed.** The simulator's `removing_an_admin_ends_the_harm_of_his_oversized_removal`.

**Cause.** No pack could be taken without the latest removal, whose past was too long to hold as notices.

**Fix.** Such a history is posted in stages of 1 MiB of permission operations, and a stage's packs do not name the removals that come after all of it (`announcing.rs`).

**Cost.** Whoever lacks that much hears of the removal only after its past.

**Test.** `testing/mail-sim/tests/mailbox/delivery.rs`, which failed before.

**Attack.** A second engineer read the fix and ran its test again, and tried nothing new.
