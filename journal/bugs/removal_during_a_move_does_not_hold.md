# A removal during a move did not hold

**How it showed.** In the story `access/removal_during_a_move_does_not_hold`, Ann removed Mal while her move was copying, and he read on in the new dossier.

**Cause.** The people were fixed from a copy, and the pointer was signed without another look.

**Fix.** It shares the fix of [own_edit_during_a_move_is_dropped_unlisted](own_edit_during_a_move_is_dropped_unlisted.md): her removal restarts the move, which is refused if the people are no longer those that she was shown. A removal after the pointer [bars him](removal_that_missed_a_move_does_not_hold.md).

**Cost.** None of its own.

**Test.** `moving::someone_whom_the_mover_removes_during_a_move_reads_nothing_new`. The tests of the command line that are named here fail with the program of 27b17ac.

**Attack.** A second engineer read the fix and its test, and tried nothing more.
