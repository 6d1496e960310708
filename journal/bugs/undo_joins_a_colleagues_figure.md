# Undo joined a colleague's figure to another, and took back a colleague's style

**How it showed.** A tester of the editor found it. Ann typed 500 over 400, Ben typed 900 over that, and her undo left 400900. Others left 40012 and "not not". Her undo of a heading also took away the number that Ben had since given that paragraph. Nothing was marked.

**Cause.** Undo refused only if it would take a tab or a line's end from beside a colleague's words. It put back the old formatting whatever that had become.

**Fix.** Once someone else has typed or deleted at an edit's place, its undo or redo is refused if it would bring text back, cut a word or a figure, or join two. Formatting is taken back only where it is still as the edit left it (`editor/history.ts`).

**Cost.** Some harmless undoings are refused, and the edits before a refused one cannot be reached by Undo.

**Test.** All of `web/tests/undo.test.ts`, which failed before the fix.

**A tester's attack.** The five first cases pass. It did not hold where the two edits are a character or more apart: undo made 4000 of 9000, 450 of 1450, and "not not". It also refuses a harmless undo of a deleted clause. Alone, 60 rounds of random edits were undone exactly.
