# A sentence landed in a colleague's new footnote, unmarked

**How it showed.** The test "new footnote".

**Cause.** Two insertions at one place are ordered by their ids, so the sentence came after the note's text half of the time. The end of a figure can land in a new row in the same way.

**Fix.** The peer marks text at the end of a note or a row if it and that paragraph's newline hang from rival insertions, and offers to move it back (`content/misplaced/strays.rs`). Ending each note with a plain paragraph was considered, but only moves the race to the next note.

**Cost.** The words are marked, and not kept from landing there. Moving them signs them afresh.

**Test.** That test, in `web/tests/faithful-editing.test.ts`, which failed before the fix. `web/tests/misplaced.test.ts` settles the mark.

**Attack.** A second engineer ran the tests on 27b17ac, where they fail, and found that [a move cleared the mark](misplaced_words_are_not_counted.md), which is fixed. From reading only: once a document's budget of steps is spent, its later paragraphs go unmarked.
