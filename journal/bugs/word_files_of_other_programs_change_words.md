# Word files that other programs wrote changed words, and nothing was said

**How it showed.** In an attack on [the reader](styles_and_layout_change_imported_words.md). A content control came in with 400 where Word shows the 950 that it is bound to. A dropped capital cut 12,000 in two, μ became m, 10⁶ became 106, and a hidden "not" came in live if its part was named `Styles.xml`. Nothing was said of WordPerfect's symbols, a field with an empty result, capitals, a short row, words in a covered cell, a tab between two figures in a cell, or a new start that LibreOffice counts otherwise.

**Cause.** The reader did not know these constructs, and none is an unknown element.

**Fix.** The first few are followed, and the rest are reported with their places (`import/docx-bindings.ts`, `docx-body.ts`, `symbols.ts`).

**Cost.** More notices. A bound value is quoted in the notice, and not put in the text.

**Test.** The "Word" tests in `web/tests/foreign-conversion.test.ts`. All but that of the new start were seen to fail before the fix, and that one was found by comparing 60 random files from python-docx with LibreOffice 7.4. Word itself was not at hand.

**Attack.** Another engineer bound a drop-down list and a combo box, which came in stale and unreported. They are now reported too, as "so does a control that offers a list" tests. Bound dates and check boxes were not tried.
