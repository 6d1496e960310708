# A second move forgot what the first had missed

**How it showed.** A second engineer moved a dossier twice. Someone who was barred in the second dossier was a full member of the third, and text that had missed the first move was not listed there.

**Cause.** A dossier looked only at the one from which it had come.

**Fix.** A move leaves the barred behind, unless it leaves their remover too. Each dossier passes on its transcripts of the earlier ones, and lists the work that its predecessors list. Origins that form a circle are followed once.

**Cost.** Opening a dossier opens each of its predecessors that is here. Work must be copied across once for each move.

**Test.** In `moving_origin`: `a_bar_outlasts_a_second_move`, `an_admin_who_is_left_out_of_a_second_move_bars_nobody_there`, `work_that_missed_the_first_of_two_moves_is_listed_in_the_last_dossier` and `dossiers_that_claim_to_come_from_each_other_do_not_wait_for_each_other`.

**Attack.** A third engineer got past the bar by [skipping the middle dossier, by a puppet, and by having the barred admin make the second move](three_ways_past_a_second_move.md).
