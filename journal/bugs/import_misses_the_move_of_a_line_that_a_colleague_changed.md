# An import misses the move of a line that a colleague changed

**Found by** an independent test of the clients. It is open.

**How it shows.** Ann moves a line in a file, and imports it when she already has Ben's new figure for that line. It is not marked in its new place, and choosing his wording lists it twice.

**Cause.** His digits still stand where she cut, so the cut is not taken for a whole line.

**Test.** The story `wrong/import_misses_the_move_of_a_line_that_a_colleague_changed`.
