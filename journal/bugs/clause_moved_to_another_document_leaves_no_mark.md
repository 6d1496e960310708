# A clause that was moved to another document leaves its stray digits unmarked (open)

**Found by** its author's check of [the fix for a like clause in another file](like_clause_in_another_file_takes_a_collisions_mark.md).

**How it showed.** Ann's import moved a clause from one lease to another while Ben changed its figure. The first then read "held by Smith.28", and only the second had a mark.

**Cause.** The one mark of moved lines stood for the marks at their old place, even in another document.

**What was tried.** Those marks stayed listed if they were in another document. That marked the digits, but an independent test then lost words by it. Ben had changed the clause's last word and added a sentence.
His wording at the old place brought the clause back there, and his wording at the copy then cleared his letters out of it, unmarked. That is worse, so it was undone. A cure must also stop counting as left behind what a choice at the old place has kept.

**Test.** `a_clause_that_is_moved_to_another_document_leaves_no_stray_digits_unmarked`, which is expected to fail.

**Since then.** Both documents now list [the one card](../tangles.md), and a choice in either settles it.
