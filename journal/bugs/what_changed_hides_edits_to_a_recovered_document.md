# What changed hid edits to a recovered document

**Found by** an independent test of the editor.

**How it showed.** Its own author was told that it was new to him, and was shown no change.

**Cause.** A document counted as known only if it was listed at the bookmark.

**Fix.** One that was among the deleted then is known too. The page says that it is back, and shows what has changed.

**Cost.** None.

**Test.** `testing/stories/run wrong/what_changed_hides_edits_to_a_recovered_document`
