# A paste turned ≤ 5 μg into £ 5 mg, cut a figure short, and brought in comments

**How it showed.** In an attack on [pasting](overridden_style_rule_drops_pasted_words.md). Letters in the font Symbol came as letters. The end of a cell, which Excel hides if its column is narrow, was dropped. Word's comments came in as text, and clause 4.2 of Word on the web as 2. A later declaration, an id and a class's place in the sheet were ignored, and so were `colspan=" 2"` and a margin between two figures. A copy that began in the middle of a row lost its columns, and a pasted footnote joined the sentence after it.

**Cause.** The reader did not know these habits, and ranked a style's declarations by their order in a string.

**Fix.** Declarations are ranked as a browser ranks them (`import/html-sheet.ts`), and the habits are followed (`dialects.ts`). Hidden words are reported, and so is a rule that strikes, hides or numbers by a selector that is not read.

**Cost.** The table of symbols is now loaded with the page.

**Test.** The tests of pastes and of a copy in `web/tests/foreign-conversion.test.ts`, which failed before the fix, and "a footnote that is pasted" in `web/tests/shown.test.ts`. The markup is written by hand after these programs' habits, since none of them was at hand.

**Attack.** Another engineer tried 18 more pastes, and [nine changed words in silence](style_sheet_of_a_paste_is_half_read.md). Spaced and important declarations, nested tables, hidden rows and comments inside a figure held.
