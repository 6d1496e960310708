# A move kept text that a removal excluded

**How it showed.** In the story `wrong/move_keeps_text_that_a_removal_excluded`, a forged sentence stayed in the new dossier as the mover's own, and nothing named it.

**Cause.** Only work that counted and had not been copied was listed.

**Fix.** The founder's first edit in the new dossier names the old one (setting 12), and `moving/alerts.rs` compares the two whenever a status is asked for. What counted in the pointer's past is compared with what counts now, in both directions, and the difference is quoted. The text is not taken out unasked, since a hostile admin of the old dossier could then delete from the new one.

**Cost.** The format has two new settings. Opening a dossier that was moved also opens the old one, if that is here.

**Test.** `moving_origin::text_that_was_copied_and_then_excluded_is_quoted_in_the_new_dossier`. The tests of the command line that are named here fail with the program of 27b17ac.

**Attack.** A second engineer read the fix and its test, and tried nothing more.
