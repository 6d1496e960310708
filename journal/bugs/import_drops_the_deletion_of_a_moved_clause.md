# An import drops the deletion of a moved clause

**Found by** an independent test of the clients.

**How it shows.** Ann deletes a clause in a file, while Ben moves it and changes a word. Her import succeeds, saves nothing and marks nothing.

**Cause.** An import knows a move only by the very same words. Otherwise it takes the cut for her deletion, made already.

**Fix.** The notes of moves are followed. Words whose copies show are not deleted already, unless the file moves them to the same place. So her deletion is signed, and marked.

**Cost.** None.

**Test.** `deleting_a_line_that_a_colleague_has_moved_and_changed_is_marked`. The story `lost/import_drops_the_deletion_of_a_moved_clause`.
