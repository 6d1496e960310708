# 950 typed over 400 was saved as 409500 after a home was restored

**How it showed.** The test "backup has undone", and row 32 of the admitted bugs.

**Cause.** On a version that the peer did not know, insertions were put at their old positions and deletions were dropped.

**Fix.** The browser keeps each change with its whole sentence (`text/passages.ts`). It is saved only where that sentence is found whole and once, and is otherwise [stranded](demotion_cuts_a_figure.md). Anchoring by ids would not do, since the characters may be gone with the backup.

**Cost.** The same, and the browser stores the sentences too.

**Test.** That test, in `web/tests/faithful-editing.test.ts`, which failed before the fix. Also `web/tests/stranded.test.ts`.

**Attack.** A second engineer ran the browser's tests on 27b17ac, where they fail, and [broke the matching of sentences](kept_typing_lands_in_a_like_sentence.md) in two ways, which are fixed.
