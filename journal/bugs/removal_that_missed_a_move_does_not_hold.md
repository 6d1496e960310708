# A removal that missed a move did not hold

**How it showed.** In the story `access/removal_that_missed_a_move_does_not_hold`, Ann's peer held Ben's removal of Mal, and sent Mal her new text.

**Cause.** The new dossier did not know where it came from.

**Fix.** The founder's first edit in the new dossier names the old one (setting 12), and `moving/alerts.rs` compares the two whenever a status is asked for. A removal there whose author is an admin here bars its subject, and anyone whom only the barred have let in, until an admin who is not barred repeats or waives it (setting 13). Any other only raises an alert, so that those from whom a move is an escape can bar nobody. Nor can they lift a bar by granting a new seat in the old dossier, as they could in a first version of this fix.

**Cost.** The format has two new settings. Opening a dossier that was moved also opens the old one, if that is here.

**Test.** `moving_origin::a_removal_that_missed_the_move_bars_its_subject_until_it_is_waived_or_repeated`, `moving_origin::a_hostile_admin_can_neither_prevent_an_escape_nor_bar_those_who_made_it`, and the random stories of `moving_at_random`. The tests of the command line that are named here fail with the program of 27b17ac.

**Attack.** A second engineer got past the bar by [a colleague](bar_is_unknown_to_a_colleague_without_the_old_dossier.md), [a puppet](puppet_comes_along_with_a_move.md) and [a second move](second_move_forgets_what_the_first_missed.md). Asking for an exhibit did not get past it, and a hostile quorum could not bar those who had escaped. A third engineer asked whether an admin who has already heard of her own removal should be able to move. She cannot, and that was kept: no peer can tell her from an admin who was rightly removed, and her pointer would be excluded. She can still export the text into a dossier of her own (`moving_bars::an_admin_who_has_heard_of_her_removal_cannot_move_but_can_take_the_text_along`), and must then let her colleagues in and attach the exhibits by hand. A fourth found that [repeating the removal leaked all that had been withheld](repeating_a_missed_removal_leaks.md).
