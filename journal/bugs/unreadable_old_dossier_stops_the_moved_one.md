# An unreadable old dossier stopped the moved one

**How it showed.** A review of the known issues, in `stops/unreadable_old_dossier_stops_the_moved_one`. No work left the new dossier, though nobody had ever been removed.

**Cause.** [An unreadable log might hold a removal](unreadable_old_dossier_lifts_the_bars.md).

**Fix.** Its inventory lists every removal, and is kept apart from it. If the latest one names nobody who came along, the new dossier goes on.

**Cost.** It still waits if the inventory names such a person or is lost, or if the old dossier had itself inherited a bar. If it had none, the one before it is asked instead: `an_unreadable_dossier_between_two_moves_stops_only_what_its_bars_would`.

**Test.** `moving_hindered::an_unreadable_old_dossier_that_removed_nobody_who_came_along_stops_nothing`.
