# What changed missed an excluded comment

**Found by** an independent test of the editor.

**How it showed.** A removal took out a comment that had been read, and the page told only of the removal.

**Cause.** A remark's document was sought only among the threads that count now.

**Fix.** It is sought among those of both versions.

**Cost.** One more listing of threads for each bookmark.

**Test.** `testing/stories/run wrong/what_changed_misses_an_excluded_comment`
