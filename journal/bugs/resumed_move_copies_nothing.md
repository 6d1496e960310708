# A resumed move copied nothing

**How it showed.** In the story `lost/resumed_move_copies_nothing`, one note in a half-made dossier made the next attempt skip the copy.

**Cause.** The dossier was founded in one write and filled in another, and any second operation was taken for the filling.

**Fix.** A move now signs the whole new dossier in memory, checks that it loads, and then writes it and the pointer in one turn of the old dossier (`moving/making.rs`, and `founding.rs` in the node). No dossier is ever half made, and running a killed move again signs the missing pointer.

**Cost.** Saves in the old dossier wait for the new one's write.

**Test.** `moving::a_killed_move_is_finished_by_a_running_peer_whatever_was_typed_in_the_new_dossier`. The tests of the command line that are named here fail with the program of 27b17ac.

**Attack.** The test puts the home into the state that a kill would leave, since that moment is now too short to hit. A second engineer added one that really kills a move as its dossier appears, and it passed (`moving::a_move_that_is_killed_as_its_dossier_appears_is_whole_in_the_end`).
