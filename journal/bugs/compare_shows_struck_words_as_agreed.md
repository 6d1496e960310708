# Compare showed struck words as agreed

**Found by** an independent test of the editor.

**How it showed.** A new "not" that a colleague had struck through was shown as plain text.

**Cause.** Runs had no formatting, and that of new text was ignored.

**Fix.** Every run, context too, says which of its parts are struck. New text is listed as reformatted if it has an emphasis, link or paragraph style that the text which it follows or replaces lacks. Listing every format of new text would have buried the changes under one entry for each new clause.

**Cost.** None measured.

**Test.** `testing/stories/run wrong/compare_shows_struck_words_as_agreed`
