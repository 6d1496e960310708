# A signature missed an office that had just restarted

**Found by** an independent check of the promises.

**How it showed.** For about five seconds after an office was killed and started again, a clerk whose peer was running had to sign twice.

**Cause.** Each office was given four seconds, and it takes five to find that the old connection is dead.

**Fix.** Each is given ten.

**Cost.** An office that is down can hold `offboard` up for that long.

**Test.** `a_signature_reaches_an_office_that_has_just_been_killed_and_started_again`
