# What was written on an old backup was never posted

**How it showed.** The story of this name, and the simulator's `what_is_written_on_an_old_backup…`.

**Cause.** A reported tip beyond this laptop's log was presumed to extend it.

**Fix.** Of such a log, only the reporter's earlier word counts (`Coverage::note_report`).

**Cost.** Some of that log may be posted needlessly, once.

**Test.** `testing/mail-sim/tests/mailbox/delivery.rs`, which failed before.

**Attack.** A second engineer read the fix and ran the random stories of `departure.rs` again, which have removals, wipes and restores, and tried nothing new.
