# A removal that was signed offline waits for colleagues before it goes to the hub (open in part)

**Found by** an independent test of the changes for speed.

**How it showed.** An admin removed someone while the hub was out of reach, and later started her laptop on a busy machine, with colleagues online. The removal reached the hub after over 9 s in 5 of 15 starts.
Before those changes it took 3.1 to 5.2 s, and with nobody online it takes 0.7.

**Cause.** A returning laptop lets colleagues bring its backlog before it visits a hub. What the user adds during that wait ends it, but a removal that was already waiting does not. [The rush's changes](../the-rush.md) had raised the wait from 3 s to 8 where cores are short.

**Fix.** An admin's wait is no longer raised. That has been read by the finder, and not run. **The three seconds remain.** Ending them needs the bookmark to say whether all of the user's removals have been left, as it does for removals of admins.

**Test.** None. The finder's script depends on a busy machine and on times.
