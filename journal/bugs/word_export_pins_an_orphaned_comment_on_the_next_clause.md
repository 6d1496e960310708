# A Word export pinned an orphaned comment on the next clause

**How it showed.** "I approve this" stood on a clause that its author never saw.

**Who found it.** An independent test of the editor.

**Cause.** A comment with no words left got an empty range at its old place, and nothing else.

**Fix.** It begins by saying that its text was deleted. One whose words are not exported quotes them.

**Test.** The story `wrong/word_export_pins_an_orphaned_comment_on_the_next_clause`, and `word-layout-conversion.test.ts`.
