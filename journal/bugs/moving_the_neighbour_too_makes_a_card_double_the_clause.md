# Moving the neighbour too made a card double the clause

**Found by** an independent test of the clients.

**How it showed.** Ben changes a figure in a clause that Ann moves. Before choosing, she moves the neighbour, where his digits were left. Using his wordings doubled the clause and kept the stray digits.

**Cause.** The copies of his digits no longer counted as left behind. The source of the second move also ran into the hidden clause, so the neighbour's card offered his old clause with them.

**Fix.** What is left behind is followed into a copy of the line that holds it, in the same document. `strays.rs` leaves the hidden clause out of everyone's wording of the neighbour.
The one choice then clears the digits and answers the neighbour's mark, unless that line has a collision of its own.

**What the first attempt missed.** Whoever moves the neighbour again signs a mark in the next line, whose card offered half the clause twice. A mark whose sides are only the move and the changes that it crossed is now answered by the one choice too.
After an undo the digits were typed again, unmarked, so they are also followed to that copy.

**Cost.** Nothing new is signed, so stored histories get the one card too.

**Tests.** The story `wrong/moving_the_neighbour_too_makes_a_card_double_the_clause`, which was seen to fail without the fix, and `moved_lines/neighbours.rs`.
