# An old log that was put back with its summary lifted a bar

**How it showed.** Ben, a reader, held Mal's missed removal. The old dossier's log and summary were put back from a copy that kept their times. Its inventory still listed the removal, but he served Mal the new dossier.

**Cause.** The record of [the footings that had last barred nobody](old_dossiers_flood_stalls_the_new.md) outlived the bar. It matched again, so the old dossier was never loaded and its loss was not found.

**Fix.** That record is deleted as soon as anyone is barred.

**Cost.** None.

**Test.** `moving_hindered::an_old_summary_that_is_put_back_with_its_log_does_not_lift_a_bar`, which failed before the fix.

**Attack.** The record was put back too, as it would stay if deleting it failed or the removal came while the peer was shutting down. [Mal was served again](old_summary_outlives_a_removal.md), which is fixed.
