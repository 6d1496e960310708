# Rival moves split the members in silence

**How it showed.** In the story `wrong/rival_moves_split_the_members_in_silence`, the loser's dossier warned of nothing.

**Cause.** Only the winning pointer was reported, and only in the old dossier.

**Fix.** The founder's first edit in the new dossier names the old one (setting 12), and `moving/alerts.rs` compares the two whenever a status is asked for. A pointer that lost raises an alert in both.

**Cost.** The format has two new settings. Opening a dossier that was moved also opens the old one, if that is here.

**Test.** `moving_origin::the_loser_of_two_rival_moves_is_told_in_both_dossiers`. The tests of the command line that are named here fail with the program of 27b17ac.

**Attack.** A second engineer read the fix and its test, and tried nothing more.
