# An imported figure goes with a colleague's exclusion

**Found by** an independent test of the clients. It is open.

**How it shows.** Ann imports a correction that Ben had made too, and is told that it is saved. Excluding his work brings the old figure back, unmarked. It can be restored, as his.

**Cause.** An import signs nothing for a change that the document has already, whoever made it.

**Test.** The story `lost/imported_figure_goes_with_a_colleagues_exclusion`.
