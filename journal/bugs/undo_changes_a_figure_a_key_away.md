# Undo still made a figure that nobody wrote

**How it showed.** A tester attacked [undo_joins_a_colleagues_figure](undo_joins_a_colleagues_figure.md). Ann changed the 4 of 400 to 9, Ben added a 0, and her undo left 4000, unmarked. Others left 450 and "not not".
That fix also refused to bring back a deleted clause, once a colleague had added to the one above.

**Cause.** A colleague's edit counted only if it touched the very characters of one's own. Any text that came back was taken for a risk.

**Fix.** Each step remembers its place with the word on either side, and an edit anywhere in that counts. Whole lines that come back at the end of a line garble nothing (`editor/history.ts`).

Rows are not exempt. A tester found that one came back under headings that a colleague had changed, which `whole-lines.test.ts` now forbids.

**Cost.** More harmless undoings are refused. So is that of a clause, if a colleague has begun a line there: at first it came back even if he had typed it again, as another engineer noticed.

**Test.** Three more cases in `web/tests/undo.test.ts`, and its last test. All four were seen to fail.

**A tester's attack.** Eight undoings were tried after a colleague's edit, and it did not hold in full. A deleted row now comes back under headings that a colleague has changed, with no mark, and a clause is doubled if he has typed it again at the start of the next one.

**A tester's attack.** Another tester deleted a row and undid that after a colleague's changes. Undo was refused after an edit in the cell just before, and the row was marked after a column was deleted. It did not hold when one middle column was deleted and another added: the row came back with its rent under "Deposit", unmarked.

**Later.** Both are [fixed](styles_that_stray_unmarked.md), but comparing the headings took a new column in the place of a deleted one for a rewording. A step of undo now follows the tabs between the headings, and is refused once one is deleted: "nor under a new column", in `web/tests/stray-styles.test.ts`.
