# Small posts jammed a hub until a removal was missed

**How it showed.** `a_removed_member_cannot_jam_an_honest_hub…`.

**Cause.** One post could rewrite 262,144 alarms, and all requests waited in one queue.

**Fix.** A post may have 8,448 recipients. Requests take turns by network and key, and posts queue apart (`turns.rs`).

**Cost.** None seen.

**Test.** That test, in `testing/lab/tests/hub_abuse.rs`. It failed before.

**Attack.** A second engineer read the fix and ran its test again, and tried nothing new.
