# Documents whose names look alike were not flagged

**How it showed.** `wrong/lookalike_documents_are_not_flagged`: an editor added a "lease" with a Cyrillic letter, and the list and the
export showed two with no warning.

**Cause.** Only people's names were compared by appearance.

**Fix.** The names of documents, and those of exhibits, are compared in the same way. Both of a pair are flagged in the lists, on the
command line and in the editor, and `export` warns of each document.

**Cost.** Names that differ only in case or punctuation are flagged too.

**Test.** `documents_whose_names_look_alike_are_flagged_in_the_list_and_the_export` in `tests/cli/imports.rs`. Only the story was seen to
fail without the fix.

**Attack.** A second engineer tried no other names, but found that [marks of direction](marks_of_direction_leave_by_the_command_line.md), from the same report, still left by `export`.
