# Moving the neighbour too makes a card double the clause

**Found by** an independent test of the clients. It is open.

**How it shows.** Ben changes a figure in a clause that Ann moves. Before choosing, she moves the neighbour, where his digits were left. Using his wordings doubles the clause and keeps the stray digits.

**Cause.** Probably that the copies of his digits no longer count as left behind, so the neighbour's card offers his whole old clause with them.

**Test.** The story `wrong/moving_the_neighbour_too_makes_a_card_double_the_clause`.
