# A clause that was moved to another document left its stray digits unmarked

**Found by** its author's check of [the fix for a like clause in another file](like_clause_in_another_file_takes_a_collisions_mark.md).

**How it showed.** Ann's import moved a clause from one lease to another while Ben changed its figure. The first then read "held by Smith.28", and only the second had a mark.

**Cause.** The one mark of moved lines stood for the marks at their old place, even in another document.

**Fix.** Those marks stay listed if they are in another document. The choice at the copy still settles both.

**Cost.** Such a move shows two marks.

**Test.** `a_clause_that_is_moved_to_another_document_leaves_no_stray_digits_unmarked`. On real peers the first lease had no mark before the fix, and has one now.
