# A paste into a cell moved the figures after it under other headings

**How it showed.** One cell of a spreadsheet was pasted over the 100 of "Port, 100, 20". The row became three, and the 20 stood under "Owed" where it had been under "Paid". A line that was copied with its ending did the like. The rows were marked, but the table had to be mended by hand.

**Cause.** A tab ends a cell and a line feed ends a row, and both were pasted as they came.

**Fix.** A paste inside a cell never splits its row (`editor/insertion.ts`). Text goes in the cell, with its lines run together. Several cells, a numbered item, a footnote or a picture go on lines of their own beside the row. The user is told of either. A drop of text that would split a row is refused.

**Cost.** Several cells do not fill those under the cursor unless as many are selected. A row cannot be dragged into a table, and must be cut and pasted.

**Test.** "a paste into a cell", in `web/tests/pasting.test.ts`, which failed before the fix.

**Attack.** An engineer who had not written it pasted over two cells of three in Chromium, which [still split the row](paste_cuts_a_clause_or_several_cells.md).

**A tester's attack.** A row was copied or cut whole, and pasted in a cell, at a row's start and back in its place. No row was split, so it held.
