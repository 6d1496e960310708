# Find missed words at a footnote

**How it showed.** "Tenant shall" was not counted where "Tenant" had a footnote.

**Who found it.** An independent test of the editor.

**Cause.** The footnote's sign was read as a letter.

**Fix.** It is passed over, as in Search.

**Cost.** Such a match is not replaced, which would delete the footnote.

**Test.** The story `wrong/find_misses_words_at_a_footnote`, and `spelling-conversion.test.ts`.
