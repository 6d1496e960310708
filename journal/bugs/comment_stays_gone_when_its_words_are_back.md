# A comment stayed gone when its words were back

**Found by** an independent test of the clients.

**How it showed.** A comment said "The text is gone" for good after one undo of three deleted words, and after its excluded clause was restored.

**Cause.** A copy in place was known only if it equalled one deletion, or a row of single keystrokes. Excluded characters were not followed at all.

**Fix.** A copy may equal several whole deletions, or one but for the space at its ends, as when a cell comes back with the other tab. A comment on excluded text goes to the copy that restoring made.

**Cost.** Listing comments reads each restoration that deleted commented text, once.

**Tests.** The stories `wrong/comment_stays_gone_after_undoing_deleted_words` and `wrong/comment_stays_gone_after_excluded_work_is_restored`. Their finder saw both fail without the fix.
