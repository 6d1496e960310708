# An import erases a figure and writes none

**Found by** an independent test of the clients.

**How it shows.** Ann imports 900 from one export, and Ben makes it 500. In another export she puts in his figure, and later 900 again. The rent then has no figure, and no mark.

**Cause.** Her earlier, deleted 900 is taken for this change, made already. Nothing is inserted, but the figure that it replaces is still deleted.

**Fix.** A replacement has been made already only if what it replaces is gone, or the place now reads as the file does, or a passage of sixteen bytes or more is still there.

**Cost.** A stale copy on another laptop can write deleted words again, if it also deletes the very words beside them.

**Test.** `going_back_to_a_figure_that_another_folder_imported_writes_it`. The story `lost/import_erases_a_figure_and_writes_none`.
