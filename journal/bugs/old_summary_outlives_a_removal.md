# An old summary that was put back with its log was believed

**How it showed.** As in [the earlier bug](stale_footing_lifts_a_bar.md), but the new dossier's record of footings was there still. Ben served Mal, though the old dossier's inventory listed his removal.

**Cause.** A summary was checked only against the size and age of its log.

**Fix.** It also names the serial number of the anchor, which each removal renews. So the old dossier is loaded, and finds what it has lost.

**Cost.** Each dossier is loaded once after the upgrade, and reading a summary reads two more small records.

**Test.** `moving_hindered::nor_if_the_record_that_nobody_was_barred_comes_back_too`, which failed before the fix.

**A tester's attack.** All 13 changed files were put back, or all but one. It held if the log, an inventory or a record of notices was left; otherwise Mal was served, which is the README's limit.
