# Enter before a restarted item gives two ones

**Found by** an independent test of the fixes. It is open.

**How it shows.** Where a list that starts again directly follows another, Enter at the start of its first item gives 1, 1, 2. Before lists were mended after each edit it gave 1, 2, 3.

**Cause.** `joinNeighbours` puts the new item in the list above, though it keeps its start. So the old item is given that start too.

**Test.** The story `wrong/enter_before_a_restarted_item_gives_two_ones`.
