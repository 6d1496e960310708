# An import after an exclusion runs two figures together

**Found by** an independent test of the clients.

**How it shows.** Ben's 900 is exported and then excluded, which brings 400 back. Ann makes it 950 in her file, and the import leaves 950400, unmarked.

**Cause.** An import looks for edits that have overtaken its version, but not for an exclusion. Signed after the removal, it passes for having seen the result.

**Fix.** The import tells the recorder which edits of the folder's version have been excluded since. A sentence that holds one is marked when the file changes it. A mark alone offered only the old figure, so she also records having seen that edit.

**Cost.** Colleagues then fetch the excluded edit, as they would had she worked offline.

**Test.** `a_change_to_a_sentence_from_which_an_edit_has_since_been_excluded_is_marked`. The story `wrong/import_after_an_exclusion_runs_two_figures_together`.
