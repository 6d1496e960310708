# After a crash, an unreadable dossier kept the others from syncing

**Found by** an independent test of the hubs.

**How it showed.** A running peer never loaded the dossiers whose ids sorted after one with an unreadable log, so they visited no hub.

**Cause.** Each review picked the first dossier that had no summary, though it had just failed to load.

**Fix.** It picks the one that was tried longest ago.

**Cost.** None.

**Test.** `after_a_crash_a_dossier_that_cannot_be_read_keeps_no_other_from_its_hub` in `unasked_visits.rs`, and the story of this name.
