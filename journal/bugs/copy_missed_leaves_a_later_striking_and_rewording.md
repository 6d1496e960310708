# A second `--copy-missed` left out striking and rewording

**How it showed.** An independent test of moves, in `wrong/copy_missed_leaves_a_later_striking_and_rewording`. A struck clause stayed live, and "I do NOT approve" still read "I approve".

**Cause.** A document passed for copied if its name, bare text and number of remarks matched.

**Fix.** Formatting, the remarks' words and whether they are resolved are compared too. A late renaming also counts as a change.

**Cost.** Each such change brings another copy. A late deletion is listed, and deletes nothing.

**Test.** `moving_hindered::late_work_is_copied_again_whenever_its_formatting_changes_and_only_then`.
