# Keys for lines changed other cells of a row

**How it showed.** End and a 9 changed the row's last figure. Home, Shift+End and a key replaced the whole row. Deleting across two cells moved the later figures under other headings, and *Numbered list* took the row out of its table.

**Cause.** A row is one line with tabs in it, and only Backspace and Delete with nothing selected knew that.

**Fix.** Home and End stop at the ends of the cell. Whatever deletes a selection that cuts through a row (a key, a cut, a paste, a drag or an input method) deletes only the words in its cells (`editor/cell-bounds.ts`).
A paragraph style leaves a row alone, and says so. A colleague's cursor is drawn inside its cell.

**Cost.** A cell still cannot hold a list. A paste over several cells takes two steps to undo.

**Test.** `web/tests/cells.test.ts`.
