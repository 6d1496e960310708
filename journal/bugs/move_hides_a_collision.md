# A move hid a collision

**How it showed.** In the story `wrong/move_hides_a_collision`, "500900 pounds" arrived unmarked, as the mover's own text.

**Cause.** Each text was copied as it read.

**Fix.** The copy signs a mark in each collision, which stays until someone chooses, and the preview counts them. Refusing was rejected, because a hostile editor could then prevent a move.

**Cost.** A move surveys the dossier for collisions. The wordings to choose from stay in the old dossier.

**Test.** `moving::a_collision_stays_marked_in_the_new_dossier_until_someone_chooses`. The tests of the command line that are named here fail with the program of 27b17ac.

**Attack.** A second engineer read the fix and its test, and tried nothing more.
