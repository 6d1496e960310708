# A like clause in another file takes a collision's mark

**Found by** an independent test of the latest fixes.

**How it shows.** Two leases have the same clause, and Ben changes its figure in the second. One import of Ann's deletes it there, and moves it in the first. The second then reads "held by Smith.28" with no mark, and his figure is offered in the first.

**Cause.** tideline-core dossier/merge/collision/moved_lines/noting.rs, `matches`, pairs cuts and pastes by their text across documents, with no preference for a cut in the same one.

**Open.** The story `wrong/like_clause_in_another_file_takes_a_collisions_mark` is expected to fail.

**An unfinished attempt** had a paste prefer a cut in its own document. It asked the text for the root of pasted characters, which are not yet placed, and so panicked. Their anchors should give it.
