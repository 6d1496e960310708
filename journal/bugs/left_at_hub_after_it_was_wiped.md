# A running peer did not notice that its hub was wiped

**How it showed.** The story of this name.

**Cause.** It waited for its next poll, and believed its last visit meanwhile.

**Fix.** It visits when the link comes back, and believes no visit from before a break, or over a day old.

**Cost.** A laptop that cannot reach its hub no longer says that work is left there.

**Test.** `a_running_peer_leaves_its_work_again…` in `tests/cli/left_at_hub.rs`. It fails on the earlier build.

**Attack.** A second engineer read the fix and ran its test again, and tried nothing new.
