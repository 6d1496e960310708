# Importing a Word file changed the numbers of clauses

**How it showed.** The tests "line break", "counted once", "list style", "run on through" and "Article I".

**Cause.** A line break began another item, and the counter knew nothing of moved paragraphs, list styles, `lvlRestart`, `isLgl` or leading zeros.

**Fix.** An importer gives `import/builder.ts` the label of each item. Only the first paragraph gets it, and an item counts on from the one above only if that gives it the same number. `docx-numbering.ts` follows those rules of Word, and reports numerals that it cannot write.

**Cost.** The second line of an item is a plain paragraph, without the indent.

**Test.** Those tests, in `web/tests/faithful-conversion.test.ts`, which failed before the fix. `web/tests/outside-reader.test.ts` keeps three of 89 files that were compared with LibreOffice 7.4: some by Word and pandoc, and 80 of random numbering. The words and numbers matched in 88. The other has `isLgl`, which that version ignores.

**Attack.** A second engineer ran the tests on 27b17ac, where they fail, and found [more wrong numbers](word_import_miscounts_hidden_paragraphs.md), which are fixed.
