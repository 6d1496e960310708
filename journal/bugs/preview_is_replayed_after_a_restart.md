# A recorded request for a preview was answered after a restart

**How it showed.** It was admitted in the threat model. Whoever replayed it learned that the dossier is there, and about how many authors it has.

**Cause.** The time of each caller's last request is kept only in memory.

**Fix.** A peer answers no request that is dated before it went online.

**Cost.** A caller whose clock is slow loses half a round trip, until the listener has run for that long. A request from a clock that is fast can still be replayed once, if the listener restarts before its own clock reaches that date. Closing that would put a write to the disk inside the handshake, and was not tried.

**Test.** `a_preview_that_was_asked_for_before_a_restart_is_not_given`. It was not run without the fix.

**Attack.** Nobody but its author has tried this fix.
