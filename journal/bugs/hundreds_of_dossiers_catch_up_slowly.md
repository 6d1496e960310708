# Two peers with 600 dossiers took 17 s to catch up

**Found by** the author of `bench laptop`.

**How it showed.** `bench laptop --dossiers 600 --history 2000 --authors 30 --behind 100` took 6 to 13 s, and 17.3 s on four cores of a busy machine. In `bench idle --dossiers 3000`, a peer did not shut down within 30 s.

**Cause.** Whenever a dossier opened, closed or changed its members, the hubs and colleagues of all dossiers were worked out afresh, under the lock that every thread needs. That was about half of the profile.

**Fix.** From a hundred dossiers on, that is left to the next review of partners, and reviews are 20 ms further apart for each hundred (`Peer::update_hubs_soon`). The same run then took 6.3 s, and that of 3,000 ended.

**Cost.** With 3,000 dossiers, a change of hubs or partners is acted on up to 0.6 s later. Whom a dossier serves does not depend on that.

**Test.** Those two benchmarks, once before and once after. Neither is in CI at that size.
