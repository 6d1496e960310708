# Typing above an added line makes a false collision

**Found by** an independent test of the fixes. It is open.

**How it shows.** Ann adds a line below the rent, Ben changes the rent, and Ann types at the end of its line. Each had all of the other's work, yet the rent is marked, and the card offers the old figure as Ann's wording.

**Cause.** `beside_lines` in `lines/plan.rs` now gives her typing the anchor of the added line. What she had seen in the sentence that she typed in then seems not to be recorded.

**Test.** The story `wrong/typing_above_an_added_line_makes_a_false_collision`.
