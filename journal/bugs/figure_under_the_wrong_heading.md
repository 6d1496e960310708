# A figure stood under the wrong heading, or joined another, unmarked

**How it showed.** The tests "deletes a column" and "undoing a new column", and row 30 of the admitted bugs.

**Cause.** A new row and a change of columns touch different sentences, so they merged unmarked. Undo deleted a tab whatever had been typed beside it since.

**Fix.** The peer lists a row with more or fewer cells than its first row among the collisions, and offers each way to make it fit (`content/misplaced/ragged.rs`). Undo and redo refuse to remove a rule or a line's end beside a colleague's later words.

**Cost.** Listing collisions now reads the formatting of every formatted document. Ragged tables that were imported earlier are marked.

**Test.** Those tests, in `web/tests/faithful-editing.test.ts`, which failed before the fix. `web/tests/misplaced.test.ts` settles the marks.

**Attack.** A second engineer ran the tests on 27b17ac, where they fail, [had the marks counted everywhere](misplaced_words_are_not_counted.md), and wrote a test of [a row that was still unmarked](row_added_while_a_column_is_replaced.md).
