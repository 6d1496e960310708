# A removed mover kept those who had followed

**How it showed.** In the story `access/removed_mover_keeps_those_who_followed`, Ben learnt that a removal had excluded Mal's move, and went on writing to him with no warning.

**Cause.** An excluded pointer vanished, and the new dossier did not know where it came from.

**Fix.** It shares the fixes of [members_are_told_to_follow_a_removed_admin](members_are_told_to_follow_a_removed_admin.md) and [removal_that_missed_a_move_does_not_hold](removal_that_missed_a_move_does_not_hold.md). Both dossiers raise an alert, and Mal is barred while his remover is an admin of the new one. The alert can be dismissed only on one's own laptop, so he cannot clear it.

**Cost.** The same.

**Test.** `moving_origin::a_removed_mover_reads_nothing_new_from_those_who_followed_nor_does_his_puppet`. The tests of the command line that are named here fail with the program of 27b17ac.

**Attack.** A second engineer found [ways for the mover to lift his bar](barred_mover_lifts_her_own_bar.md).
