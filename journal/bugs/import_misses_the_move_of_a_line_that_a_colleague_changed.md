# An import misses the move of a line that a colleague changed

**Found by** an independent test of the clients.

**How it shows.** Ann moves a line in a file, and imports it when she already has Ben's new figure for that line. It is not marked in its new place, and choosing his wording lists it twice.

**Cause.** His digits still stand where she cut, so the cut is not taken for a whole line.

**Fix.** A cut that was planned on an earlier text is judged by that text, so the move is noted. Asking the cut's own records instead crashed the peer, since those are not indexed until they are sealed.

**Cost.** One more note for each such move.

**Test.** The story `wrong/import_misses_the_move_of_a_line_that_a_colleague_changed`.
