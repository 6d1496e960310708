# Work that missed a move was not in the new dossier

**How it showed.** The guide admitted it: such work was listed only in the old dossier, by its first words, and had to be copied by hand.

**Cause.** The new dossier did not know where it came from.

**Fix.** The founder's first edit in the new dossier names the old one (setting 12), and `moving/alerts.rs` compares the two whenever a status is asked for. `move --copy-missed` brings each document that has changed since the cut, with its comments and marks, beside its first copy, and lists the newer exhibits. Merging it unasked was rejected: that could make sentences which nobody wrote, and would let those whom the move left out write in the new dossier.

**Cost.** A person must still work the two copies into one.

**Test.** `moving_origin::work_that_missed_the_move_is_listed_in_the_new_dossier_and_copied_across_once`, and `moving_at_random`. Both fail with the program of 27b17ac.

**Attack.** A second engineer found that [a second move](second_move_forgets_what_the_first_missed.md) dropped the list, which is fixed.
