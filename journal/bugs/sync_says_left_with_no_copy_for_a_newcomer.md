# `sync` said that work was left, with no copy for a newcomer

**How it showed.** The story of this name.

**Cause.** `sync` and `approve` spoke from the visit's success, and a visit skips repairs once half the day's quota is used.

**Fix.** Both speak from `Mailbox::reach`, as `status` does, and name whoever is not covered, with the reason. Someone's first copy is no longer rationed as a repair, and may use seven eighths of the quota. Beyond that, the newcomer joins from a member who is online, or the next day.

**Cost.** After many newcomers, 32 MiB of the day's quota are sure to be left for the user's own work, where 128 were.

**Test.** `a_newcomer_for_whom_the_quota_has_no_copy_is_named` in `testing/mail-sim/tests/mailbox/left.rs`, and `sync_names_whoever…` in `tests/cli/left_at_hub.rs`. The second fails on the earlier build.

**Attack.** A second engineer gave first copies their larger part, and checked that asking for a second copy cannot use it (`a_newcomer_is_left_one_copy…`).
