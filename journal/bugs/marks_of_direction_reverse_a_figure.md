# 009 was shown as 900

**How it showed.** The test "marks of direction".

**Cause.** Only the two overrides were disarmed, and the marks, embeddings and isolates reorder digits too.

**Fix.** All twelve are drawn as dots and not obeyed (`text/direction.ts`), in the editor, comparisons, collisions, comments and search. Paper and Word files leave them out. The text keeps them.

**Cost.** Honest Hebrew and Arabic text that uses them shows the dots, and its punctuation may stand on the other side.

**Test.** That test, in `web/tests/faithful-editing.test.ts`, which failed before the fix.
