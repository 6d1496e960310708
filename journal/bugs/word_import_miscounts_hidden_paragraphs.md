# Clause 3.1 of a Word file came in as 1.1

**How it showed.** In an attack on [the new reader](word_import_changes_clause_numbers.md). Word skips numbers by means of hidden paragraphs, and those were not counted. A bare section break and a covered cell were counted, a hidden number was shown, and a bullet that was a word or a ticked box became a dot.

**Cause.** The reader took a paragraph to be counted exactly if it is shown.

**Fix.** `import/docx-body.ts` and `docx-numbering.ts` keep the two apart. LibreOffice 7.4 agrees about hidden paragraphs and section breaks. Its export as text counts a covered cell, so a number in one is reported. Word itself was not at hand.

**Cost.** None.

**Test.** The first four in `web/tests/unusual-conversion.test.ts`, which failed before the fix.

**Attack.** Another engineer compared 60 random files from python-docx with LibreOffice. The numbers differed only where a list starts again at a level that its first item passes over, which is [now reported](word_files_of_other_programs_change_words.md).
