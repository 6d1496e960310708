# Repeating a missed or lost removal freed its subject's puppets

**How it showed.** Mal's removal missed a move, and he let a key into the new dossier. Both were barred. Ann repeated the removal there, and that key then read her new text. Only `status` had said to remove it first.

**Cause.** The repetition keeps the grants that its author has seen, and a puppet is barred only while its maker is. The same held for a removal that a disk had lost.

**Fix.** The same act also revokes each barred member whom its subject has let in, however indirectly, and every barred member if his is the last bar (`permissions/appointees.rs`). The preview names them, and `--keep` or a tick lets one stay.

To have the repetition not keep those grants would need no more operations. But it would also drop all that he signed after the first of them, could keep none by name, and would not reach someone whom he had restored without a grant.

**Cost.** Beyond 64 such keys the act is refused, and gives the `--since` that leaves out their grants.

**Test.** `moving_bars::repeating_a_missed_removal_removes_its_subjects_puppets_but_for_those_kept_by_name`, and `hostile::repeated_removals::repeating_a_lost_removal_removes_the_key_…`.
