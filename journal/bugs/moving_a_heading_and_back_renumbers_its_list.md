# Moving a heading and back renumbers its list

**Found by** an independent test of the fixes. It is open.

**How it shows.** After Alt+Up and Alt+Down on the heading between two lists, the second is saved as 3, 4 in place of 1, 2, with no notice. So it is after numbering the line between them and unnumbering it. Neither happened before lists were mended after each edit.

**Cause.** `running-numbers.ts` takes two lists that touch for a moment for one, and has the second carry on once they part.

**Test.** The story `wrong/moving_a_heading_and_back_renumbers_its_list`.
