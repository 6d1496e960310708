# Typing above an added line makes a false collision

**Found by** an independent test of the fixes.

**How it shows.** Ann adds a line below the rent, Ben changes the rent, and Ann types at the end of its line. Each had all of the other's work, yet the rent is marked, and the card offers the old figure as Ann's wording.

**Cause.** `beside_lines` in `lines/plan.rs` gives her typing the anchor of the added line, which lies at that line's far end. The same anchor chose the sentence for which she recorded what she had seen, so nothing said that she had seen Ben's figure.

**Fix.** A planned change keeps the two apart. The record is made where she types, and only the insertion takes the other anchor.

**Cost.** None.

**Test.** The story `wrong/typing_above_an_added_line_makes_a_false_collision`.
