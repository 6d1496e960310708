# A colleague who lacked a missed removal did not keep its bar

**How it showed.** Reading the fix of [removal_that_missed_a_move_does_not_hold](removal_that_missed_a_move_does_not_hold.md) showed it. Ann held the removal and barred Mal, but Cat, who had only the new dossier, passed her text on to him.

**Cause.** The bar was worked out from the old dossier, and nothing in the new one recorded it. A first fix recorded the revocation alone, and believed an admin's record, or an editor's that named its subject. So an editor could not prove a removal that was two moves back, or that took someone out by undoing their grant.

**Fix.** A move records the old dossier's permission operations, with their signatures, and those of the dossiers before it (setting 14). While anyone is barred, whoever can write adds the later ones that decide it, ahead of their next edit. Every peer applies the rule to what it holds and what is recorded, so nobody is believed (`dossier/inheritance.rs` in the core). A laptop that cannot record a bar sends nobody anything new, and writes no bundle, until an admin repeats or waives the removal.

**Cost.** A move writes about 300 bytes for each permission operation, and newcomers learn the keys and roles of the old dossier's people. A peer signs records unasked. No move or member records more than 1 MiB, so that no flood follows a move; in a longer history, the mover waives the revocations that she has seen, and a missed removal stops the work of those who know of it from leaving until it is settled. A removal is followed back through 16 moves. Records of the first fix [still bar](earlier_record_of_a_bar_lapses.md).

**Test.** In `moving_origin`, `a_bar_holds_at_a_colleague_who_has_only_the_new_dossier`, `a_bar_of_which_only_an_editor_knows_holds_at_a_colleague` and `a_bar_from_two_moves_back_of_which_only_an_editor_knows_holds_at_a_colleague`. In `moving_transcripts`, `a_removal_that_only_undoes_a_grant_holds_at_a_newcomer_though_only_an_editor_knows`, `a_bar_ends_at_a_newcomer_when_its_removal_falls_in_the_old_dossier`, `a_laptop_that_withholds_its_work_hears_through_a_hub_that_it_need_not`, `a_flood_of_grants_neither_follows_a_move_nor_lets_a_bar_be_passed_by` and `nor_does_it_let_its_author_bar_someone_by_reviving_a_revocation`.

**Attack.** An attack on the transcripts found that a flood in the old dossier could [bar a colleague](flood_blames_the_mover_for_a_removal.md) and [hold up saves](old_dossiers_flood_stalls_the_new.md). It makes a laptop withhold only once an admin of the new dossier has signed a removal that missed the move. The test of withholding through a hub fails when that is taken out. The rest were attacks on the first fix. A second engineer found that the first fix, in which only admins recorded bars, left an editor's text unguarded, and added the editor's record. Forged and replayed records are tried in `a_forged_or_replayed_revocation_bars_nobody_whoever_records_it`. A third engineer [replayed a revocation against the mover](editor_replays_a_revocation_as_a_bar.md), [removed the witness](barred_admin_removes_the_witness.md), [forked the records](forked_records_of_a_bar_split_the_peers.md) and [drew one out by a false move](false_move_draws_out_exhibits_and_removals.md), and all four worked. The bar held through a hub (`moving_bars::a_bar_holds_through_a_hub_until_it_is_waived`), and the other tests carry the records in bundles. Reading showed no way to make a peer sign without end, since a second record needs a waiver and a new revocation. It did show that [a barred admin's own records were believed](barred_admins_records_are_believed.md).
