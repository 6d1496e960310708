# An import drops the deletion of a moved clause

**Found by** an independent test of the clients. It is open.

**How it shows.** Ann deletes a clause in a file, while Ben moves it and changes a word. Her import succeeds, saves nothing and marks nothing.

**Cause.** An import knows a move only by the very same words. Otherwise it takes the cut for her deletion, made already.

**Test.** The story `lost/import_drops_the_deletion_of_a_moved_clause`.
