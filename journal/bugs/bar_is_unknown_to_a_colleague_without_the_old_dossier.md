# A colleague who lacked a missed removal did not keep its bar (partly open)

**How it showed.** Reading the fix of [removal_that_missed_a_move_does_not_hold](removal_that_missed_a_move_does_not_hold.md) showed it. Ann held the removal and barred Mal, but Cat, who had only the new dossier, passed her text on to him.

**Cause.** The bar was worked out from the old dossier, and nothing in the new one recorded it until an admin repeated the removal.

**Fix.** Whoever can write, and holds the removal, signs a record of it in the new dossier ahead of their next edit (setting 14, and `dossier/bars.rs` in the core). An admin's record is believed. An editor's must carry the revocation with its signature, name its subject, and be from the dossier that this one names as its origin. The mover waives the revocations that she had seen, so that an editor cannot replay an old demotion.

Still open: an editor cannot prove a removal that is two moves back, or that takes someone out only by undoing their grant, since a colleague without the old dossiers cannot check the steps between. Those bars reach colleagues only once an admin has heard of them. Taking an editor's word was rejected, because any editor could then cut any two colleagues off from each other.

**Cost.** The format has one more setting. A peer signs these records unasked. A record outlasts the removal's fall in the old dossier, until an admin waives it.

**Test.** `moving_origin::a_bar_holds_at_a_colleague_who_has_only_the_new_dossier` and `a_bar_of_which_only_an_editor_knows_holds_at_a_colleague`. `a_bar_from_two_moves_back_of_which_only_an_editor_knows_holds_at_a_colleague` is expected to fail.

**Attack.** A second engineer found that the first fix, in which only admins recorded bars, left an editor's text unguarded, and added the editor's record. Forged and replayed records are tried in `a_false_record_of_a_bar_counts_only_while_its_signer_is_an_admin`. A third engineer [replayed a revocation against the mover](editor_replays_a_revocation_as_a_bar.md), [removed the witness](barred_admin_removes_the_witness.md), [forked the records](forked_records_of_a_bar_split_the_peers.md) and [drew one out by a false move](false_move_draws_out_exhibits_and_removals.md), and all four worked. The bar held through a hub (`moving_bars::a_bar_holds_through_a_hub_until_it_is_waived`), and the other tests carry the records in bundles. Reading showed no way to make a peer sign without end, since a second record needs a waiver and a new revocation. It did show that a barred admin's own records are believed by colleagues who lack the old dossier, until he is removed; that was not run.
