# A key that was replaced in both halves of a move was barred

**How it showed.** An independent test of the fixes, in `stops/key_replaced_in_both_halves_of_a_move_is_barred`. Ann replaced Dee's key in the new dossier, Ben did so in the old, and the new key was barred.

**Cause.** [A missed removal follows its subject to a new key](removal_that_crosses_a_replaced_key_does_not_hold.md), and did so even if it was itself only that change of key.

**Fix.** A replacement by the same key repeats it, whoever signs that.

**Cost.** None.

**Test.** `moving_bars::two_admins_who_give_someone_the_same_new_key_in_both_dossiers_bar_nobody`.
