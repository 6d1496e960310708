# `follow` passed over the always-on reader

**Found by** an independent test of the operator's tools.

**How it showed.** With no peer running, `follow` sought only the mover, and failed, though a reader was online with the new dossier.

**Cause.** It tried only the members who were connected, and a command's own peer has no connections.

**Fix.** It also tries the members who have answered a dial before.

**Cost.** More dials, so a failure can take eight seconds.

**Test.** The story of this name.
