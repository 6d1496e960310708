# An import erases a figure and writes none

**Found by** an independent test of the clients. It is open.

**How it shows.** Ann imports 900 from one export, and Ben makes it 500. In another export she puts in his figure, and later 900 again. The rent then has no figure, and no mark.

**Cause.** Her earlier, deleted 900 is taken for this change, made already. Nothing is inserted, but the figure that it replaces is still deleted.

**Test.** The story `lost/import_erases_a_figure_and_writes_none`.
