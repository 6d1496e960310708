# The mover's edit during a move was dropped, and not listed

**How it showed.** In the story `lost/own_edit_during_a_move_is_dropped_unlisted`, a saved sentence was in neither the new dossier nor the list of what was left behind.

**Cause.** The pointer followed the mover's last edit and the latest permissions, so its past was more than had been copied.

**Fix.** A move now signs the whole new dossier in memory, checks that it loads, and then writes it and the pointer in one turn of the old dossier (`moving/making.rs`, and `founding.rs` in the node). That turn first checks that the mover has signed nothing since the cut, and otherwise the move begins again. The pointer links just the cut (`moving/cut.rs`), so other people's later operations never restart it, and are listed.

**Cost.** A mover who goes on typing through five attempts is told to stop.

**Test.** `moving::what_the_mover_saves_during_a_move_is_copied_or_listed`, and `moving::what_others_sign_after_the_cut_is_listed_and_does_not_hold_up_a_move`. The tests of the command line that are named here fail with the program of 27b17ac.

**Attack.** One edit can miss the moment at which the move is copying, so a second engineer typed all through one. No word was lost unlisted (`moving::a_mover_who_types_all_through_a_move_loses_no_word_unlisted`).
