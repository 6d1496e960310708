# `approve` waited again and again for a dropped hub

**Found by** an independent test of the fixes.

**How it showed.** Beside a frozen hub that had been dropped, `approve` took 28 s. `revoke --everywhere` waited 8 s for a dead hub of any dossier.

**Cause.** Each of its four rounds gave that hub a straggler's five seconds afresh.

**Fix.** A hub that has been silent for that long already gets half a second (`silence.rs`). `revoke --everywhere` gives up after 2.5 s on one whose port accepts no connection either.

**Cost.** A distant hub that has just come back may be left to the next visit.

**Test.** The story of this name.
