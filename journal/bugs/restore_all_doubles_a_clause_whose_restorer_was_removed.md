# Restoring all doubled a clause whose restorer was removed

**How it showed.** Ben restored Dee's clause, and was excluded too. One `restore --all` put it in twice.

**Who found it.** An independent test of excluded work.

**Cause.** Ben's retiring of the original was a deletion of excluded text, which no passage held.

**Fix and cost.** Those of [the lost correction](restoring_two_peoples_work_loses_a_correction.md): his passage replaces her text by his copy. Of several such copies that are restored together, one is kept.

**Test.** `text_whose_restorer_was_excluded_too_is_restored_once` in `restoring_together.rs`, and the story `wrong/restore_all_doubles_a_clause_with_two_removed_restorers`.
