# An import after one's own move offers no new figure

**Found by** an independent test of the clients. It is open.

**How it shows.** Ann moves a clause in the editor, and then changes its figure in an earlier export. The clause keeps its old figure, and the only card offers to delete her stray digits.

**Cause.** A change is carried into a moved clause only if it is concurrent with the cut, and two edits in one log never are.

**Test.** The story `wrong/import_after_ones_own_move_offers_no_new_figure`.
