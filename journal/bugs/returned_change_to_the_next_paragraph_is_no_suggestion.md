# A returned change to the next paragraph is no suggestion (open)

**Found by** an independent tester of the clients, by reading the code and then on real peers.

**How it showed.** Cy rejected a suggested sentence at the end of one paragraph, and changed the first words of the next. His change came only in a comment by "The Word file", which said that it stood in place of ours and would mix with it. It used to come as his suggestion.

**Cause.** `knots` (`editor/markup/departures.rs`) joins changes that only white space parts, a paragraph break included. All of a knot that lacks our suggestion is taken for its rival.

**Open.** It is not fixed.

**Test.** The story `wrong/returned_change_to_the_next_paragraph_is_no_suggestion` is expected to fail.
