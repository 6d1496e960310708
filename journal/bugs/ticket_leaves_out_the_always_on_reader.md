# A ticket left out the always-on reader

**Found by** an independent test of the operator's tools.

**How it showed.** With no peer running, a ticket named nobody but its maker, so a newcomer could not join through the reader that she had just synced with.

**Cause.** A ticket named only members with an open stream, and admins if there was a hub.

**Fix.** Any places that are left go to the members who answered a dial last.

**Cost.** Such a ticket is longer.

**Test.** The story of this name.
