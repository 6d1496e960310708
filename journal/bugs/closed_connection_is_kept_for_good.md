# A connection that had closed was kept for good

**Found by** repeating the suites under load: `syncs_requested_from_both_ends_at_once_both_finish` failed 3 times in 131.

**How it showed.** Every later sync with one colleague was interrupted, until a restart.

**Cause.** A stream that was read just after its connection had closed put that connection back among the live ones, and nothing took it out again.

**Fix.** `adopt`, the one place that keeps a connection, refuses a closed one. It asks under the lock that parting takes.

**Cost.** None.

**Test.** `a_connection_that_has_ended_is_not_adopted_again`.
