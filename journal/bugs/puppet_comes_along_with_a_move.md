# A puppet whose grant a missed removal undid read on after a move

**How it showed.** Mal let a puppet in while Ann was removing him, and the dossier was moved. When her removal arrived Mal was barred, but the puppet was served, with no alert.

**Cause.** Only seats whose grants passed were examined, and the puppet had none.

**Fix.** If someone who came along has no such seat, the revocations that made their grant fall bar them. If they were never granted their role at all, the removal of whoever has let them in since does (`dossier/missed_removals.rs` in the core).

**Cost.** Each such person must be removed or waived singly. A laptop that holds the mover's removal, but not yet a newcomer's grant, bars that newcomer too.

**Test.** `moving_origin::someone_whose_grant_falls_by_a_removal_that_missed_the_move_is_barred_too`.

**Attack.** A third engineer found that [a puppet who was let in between two moves](three_ways_past_a_second_move.md) still read on.
