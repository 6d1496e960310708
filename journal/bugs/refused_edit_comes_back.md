# An edit that was refused appeared after the next crash

**How it showed.** `wrong/refused_edit_comes_back`: the sync of its commit failed, the user was told so, and a restart found it in
the text.

**Cause.** The commit stayed in the write-ahead log, where the next process adopted it.

**Fix.** After a failed append the write-ahead log is cut back to its last good commit and synced, before the answer. If that
fails too, the error says that the edit may yet appear. Loading nothing beyond the mark was rejected, because the mark may be old.

**Cost.** None while writes succeed.

**Test.** `failing_disk::a_write_whose_sync_failed_does_not_appear_after_a_crash` and
`a_failed_write_that_cannot_be_wiped_says_that_it_may_yet_appear`. Only the story was seen to fail without the fix.

**Attack.** A second engineer failed each write and sync of one `edit` in turn, once and then for good. The edit was in the text afterwards just when
the command had succeeded, or had said that it might yet appear.
