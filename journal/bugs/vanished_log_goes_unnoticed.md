# A dossier whose log had vanished dropped out of the home

**How it showed.** `lost/vanished_log_goes_unnoticed`: no command said that anything was lost.

**Cause.** A dossier was known only by its log's file.

**Fix.** It is also known by its acknowledged mark, which is in another folder, or in a home of format 3 by its inventory. A log
that is expected and absent has lost every block: it is listed as damaged under its last name, and a colleague or a bundle mends
it.

**Cost.** To be rid of a dossier one must delete its records as well as its log.

**Test.** `lost_files::a_dossier_whose_log_has_vanished_is_listed_as_damaged_and_a_colleague_mends_it`, and
`acknowledged::a_log_that_has_vanished_is_still_listed_and_its_loss_is_reported` in the store. What runs the program was seen to fail on 27b17ac.

**Attack.** A second engineer found two faults, each with a test that was seen to fail. A log that was missed once and then put back stayed an incomplete first copy, so
someone with no colleague could never type again. It is now complete once it holds all that it did: `lost_files::a_log_that_was_missed_and_is_put_back_takes_edits_again_with_no_colleague`.
And a vanished log of set-aside work was called sound until that work was wanted: `set_aside::the_loss_of_what_is_set_aside_is_told_before_anyone_asks_for_that_work`.
