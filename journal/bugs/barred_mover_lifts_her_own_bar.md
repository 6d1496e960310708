# A barred mover could lift his own bar, or his puppet's

**How it showed.** A second engineer tried four ways. Mal let a puppet into the new dossier, who removed him and read on. The puppet waived Mal's removal and was removed by him. Mal's program founded a dossier that named no origin. And Mal removed his remover from the new dossier.

**Cause.** Anyone's removal of Mal counted as a repetition, and a puppet who had left was no longer among the barred, whose waivers are void. The origin was taken on the mover's word.

**Fix.** Neither a removal nor a waiver settles anything if its author is barred, whether or not they are still a member. `follow` records the dossier from which it came, if the new one names none that is here.

The fourth way has no fix. Its history is, but for the names, that of an honest mover who brought a hostile admin along, was removed by him from the old dossier, and removed him from the new. She must not stay barred, so the bar ends in both cases, and an alert names the removal.

Only the mover needs that escape, since she can waive anyone else's bar. It was open to every admin, even a junior whose removal was final. Now a bar holds if another admin had recorded it, or if its author was only contestably removed by its subject or his appointees, unless the subject is
the mover, or the mover is out for good: `moving_bars::a_barred_admin_who_is_not_the_mover_stays_barred_when_he_removes_his_remover`. For the mover herself, each member could be asked. But the first to say yes passes on everyone's text,
and until then an honest escape reaches nobody.

**Cost.** One more small record, after following a move that names no origin.

**Test.** In `moving_origin`: `a_barred_mover_and_his_puppet_cannot_lift_their_bars_by_removing_each_other`, `moving_ties::a_mover_whose_new_dossier_names_no_origin_is_barred_by_those_who_followed`, and for the fourth way `a_mover_who_removes_her_remover_from_the_new_dossier_is_served_again_under_an_alert`.

**Attack.** A third engineer found [a fifth way](barred_admin_removes_the_witness.md), and that voiding the waivers of the barred [voided honest ones too](waiver_by_a_cleared_admin_does_nothing.md). A fourth found two more: [naming a decoy as the origin](decoy_origin_hides_the_movers_removal.md), and [forking the edit that names it](forked_first_edit_sheds_the_origin.md).

**An experiment** kept the bar on a mover who removes her remover. The test of the fourth way, which is also the honest escape, then failed: she was not served.
