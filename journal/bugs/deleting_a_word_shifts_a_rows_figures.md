# Deleting a word shifted a row's figures

**How it showed.** Ctrl+Delete took a cell's edge with a space.

**Who found it.** An independent test of the editor.

**Cause.** Cells were guarded by a list of keys, and only at the very edge.

**Fix.** One function says what may go of a range, for every key and paste (`editor/bounds.ts`).

**Cost.** None.

**Test.** The story of this name, and `web/tests/keys.test.ts`.
