# Refused work was said to be left

**How it showed.** The story of this name.

**Cause.** The hint was given whenever a hub answered.

**Fix.** It comes from `Mailbox::reach`, like every such statement.

**Cost.** None.

**Test.** `work_that_the_hub_refuses_is_not_said_to_be_left` in `tests/cli/left_at_hub.rs`. It fails on the earlier build.

**Attack.** A second engineer read the fix and ran its test again, and tried nothing new.
