# `sync` broke off after two minutes of posting

**Found by** an independent test of the core.

**How it showed.** On a sound uplink of 0.5 Mbit/s, leaving a report of 12 MB at a hub failed with "the visit was interrupted".

**Cause.** Posting did not count as use, so the dossier was closed as idle in mid-visit.

**Fix.** A dossier is not idle while a visit is under way.

**Cost.** A dossier may stay open for two minutes longer.

**Test.** The story of this name, which takes over two minutes.
