# A stranger's alarm kept colleagues apart

**How it showed.** `a_strangers_alarm_does_not_keep_two_colleagues_apart`.

**Cause.** Any urgent post changed its recipients' alarms.

**Fix.** Each visit names the audience of the members whom the visitor knows, and only their posts change that visitor's alarm. A grant of admin is posted as an urgent notice, so nobody misses a new admin's removal.

**Cost.** One more request when the members have changed.

**Test.** That test, in `testing/lab/tests/hub_abuse.rs`, which failed before, and `testing/mail-sim/tests/mailbox/alarms.rs`.

**Attack.** A second engineer found that a laptop could trust an alarm which did not yet heed a new admin. That is [fixed](crowd_hides_a_new_admins_removal.md).
