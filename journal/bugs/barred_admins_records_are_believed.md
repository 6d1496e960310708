# A barred admin could have newcomers bar someone else

**How it showed.** Mal's removal missed a move. He recorded a revocation of Dee that did not stand, and a forged one, and Cat, who lacked the old dossier, sent Dee nothing.

**Cause.** An admin's record of a bar was believed without proof.

**Fix.** No record is believed. The operations in the [transcripts](bar_is_unknown_to_a_colleague_without_the_old_dossier.md) are checked and judged by the rule, under which his revocation falls.

**Cost.** That of the transcripts.

**Test.** `moving_transcripts::a_barred_admin_cannot_have_a_newcomer_bar_someone_else` and `moving_origin::a_forged_or_replayed_revocation_bars_nobody_whoever_records_it`.

**Attack.** Another engineer read how forged and foreign records are refused, and found no way past. A record without its past was tried, and bars nobody, [but in a dossier of the earlier program](earlier_record_of_a_bar_lapses.md).
