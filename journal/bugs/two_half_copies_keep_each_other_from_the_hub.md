# Two half copies kept each other from the hub

**Found by** an independent test of the core.

**How it showed.** Two newcomers whose joins had broken off synced with each other. Neither then visited the hub, which had a whole copy for both.

**Cause.** Half a copy skipped its visits while it had any stream, so as not to fetch the dossier twice.

**Fix.** It skips them only while its partners are sending at 26 kbit/s or more.

**Cost.** After a partner's pause of five seconds, part of a first copy may come both ways.

**Test.** The story of this name.
