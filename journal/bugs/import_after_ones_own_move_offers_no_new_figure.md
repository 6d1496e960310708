# An import after one's own move offers no new figure

**Found by** an independent test of the clients.

**How it shows.** Ann moves a clause in the editor, and then changes its figure in an earlier export. The clause keeps its old figure, and the only card offers to delete her stray digits.

**Cause.** A change is carried into a moved clause only if it is concurrent with the cut, and two edits in one log never are.

**Fix.** Only an edit that was planned on an older text deletes letters which its own author has cut already. Such a deletion, and the insertion straight after it, count as crossing the move. It costs nothing.

**Left open.** Words that the file only adds leave no such sign. They stay at the old place, with a mark.

**Test.** The story `wrong/import_after_ones_own_move_offers_no_new_figure`.
