# A recorded request for a preview was answered after a restart

**How it showed.** It was admitted in the threat model. Whoever replayed it learned that the dossier is there, and about how many authors it has.

**Cause.** The time of each caller's last request is kept only in memory.

**Fix.** A peer answers no request that is dated before it went online. A request from a fast clock could still be dated after that, so before it answers one that is dated in the future it
writes that date down, and a later run answers nothing earlier (`network/replays.rs`).

**Cost.** A caller whose clock is slow loses half a round trip, until the listener has run for that long. After hearing a fast clock and restarting, so does everyone, for up to an hour.
A fast clock's request waits for one write, at most every ten seconds. A listener whose own clock is set back between two runs can still answer twice.

**Test.** `a_preview_that_was_asked_for_before_a_restart_is_not_given`, and `a_question_from_a_fast_clock_is_not_answered_again_after_a_restart`, which is of that one module.

**Attack.** A second engineer took the fix out, and the first of those tests still passed, since on loopback the handshake ended before any answer was ready. It now holds the handshake up for half a second,
and fails without the fix. By reading, no way was found to have a request answered twice, beyond the clock that is set back.
