# A like clause in another file takes a collision's mark

**Found by** an independent test of the latest fixes.

**How it shows.** Two leases have the same clause, and Ben changes its figure in the second. One import of Ann's deletes it there, and moves it in the first. The second then reads "held by Smith.28" with no mark, and his figure is offered in the first.

**Cause.** Cuts and pastes were paired by their text, the latest first, across documents. The order of an import's files means nothing. The notes of lines, of sentences and of rewordings each had that fault.

**Fix.** `homes.rs` says in which document each edit of one save was made. Of that save's like cuts, a paste takes the one in its own document. Between separate saves the latest cut still wins, since that is what a clipboard holds.
Only the notes that are signed change, so what is shown still follows from the operations alone.

**A first attempt** asked the text for the root of pasted characters, which are not yet placed, and panicked. Their anchors now give it.

**Cost.** A save that cuts or pastes looks up the document of each of its edits. Notes that were signed earlier stay as they are.

**Tests.** The story `wrong/like_clause_in_another_file_takes_a_collisions_mark`, which was seen to fail without the fix, and `moved_lines/documents.rs`, which deletes, moves or rewords the clause in each of two documents.
