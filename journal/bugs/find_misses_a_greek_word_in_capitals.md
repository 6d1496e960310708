# Find missed a Greek word in capitals

**How it showed.** ΜΙΣΘΩΤΗΣ was not found as it was written.

**Who found it.** An independent test of the editor.

**Cause.** Find had a folding of its own, which gave a final ς only in the query.

**Fix.** It folds as Search does, unless case must match or one letter is sought.

**Cost.** Another spelling is found but never replaced, since it may be another word.

**Test.** The story `wrong/find_misses_a_greek_word_in_capitals`, and `spelling-conversion.test.ts`.
