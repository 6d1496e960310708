# A paste over cells of two rows split them

**How it showed.** Two rows became four.

**Who found it.** An independent test of the editor.

**Cause.** Only a range within one line counted as in a row.

**Fix.** One function says what may go of a range, for every key and paste (`editor/bounds.ts`). Cells of the same shape take their places.

**Cost.** None.

**Test.** The story of this name, and `web/tests/keys.test.ts`.
