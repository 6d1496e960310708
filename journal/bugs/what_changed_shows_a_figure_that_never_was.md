# What changed showed a figure that never was

**Found by** an independent test of the editor.

**How it showed.** Ann made 400 into 500, and Ben made that 600 before marking it as read. He was told that she had deleted "600400".

**Cause.** His own edits were added to his bookmark without hers, on which they were made.

**Fix.** Changes are shown in stages, which end wherever the reader edited beside a colleague's unread change. Comparing from the bookmark alone would be simpler, but would hide a colleague's deletion of words that the reader has written since. `wrong/random_histories_read_as_the_screen_did` is the standing check.

**Cost.** One comparison for each stage. After 63 such turns in one document with nothing marked as read, the rest is one stage.

**The last stage.** The fault could still show there. That stage now begins at a version that somebody had, without the reader's later edits. So it lists those edits too, and misses words that both came and went, and the page says that more has changed than can be listed.

**Test.** `testing/stories/run wrong/what_changed_shows_a_figure_that_never_was`, and the test in `editor/unread_stages.rs`.
