# A suggestion on a moved clause comes back twice

**Found by** an independent tester of the clients.

**How it showed.** "a month" is suggested in a clause, which is then moved. Ann exports the document, and accepts the suggestion. The file returns unchanged, the suggestion comes in again, and *Accept all* gives "400 pounds a month a month."

**Cause.** `Sheet::known_changes` in `editor/markup.rs` follows a move only for suggestions that still wait. One that has been answered is sought at the characters on which it was made, which the exported draft no longer shows.

**Fix.** The export records where it put each suggestion, so no move has to be followed.

**Cost.** None.

**Test.** The story `wrong/suggestion_on_a_moved_clause_comes_back_twice`.
