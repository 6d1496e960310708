# A returned change to the next paragraph is no suggestion

**Found by** an independent tester of the clients, by reading the code and then on real peers.

**How it showed.** Cy rejected a suggested sentence at the end of one paragraph, and changed the first words of the next. His change came only in a comment by "The Word file", which said that it stood in place of ours and would mix with it. It used to come as his suggestion.

**Cause.** `knots` (`editor/markup/departures.rs`) joins changes that only white space parts, a paragraph break included. All of a knot that lacks our suggestion is taken for its rival.

**Fix.** A knot that lacks our suggestion gives up their changes beyond a paragraph break, unless one could be ours in another form: it shares a word with ours across a break that either adds, or both add lines.

**Cost.** None. A change to the very next words of the same paragraph is still a comment, since “are not” and “banned” for “allowed” would mix.

**Test.** The story of this name, which failed before, and `word-return.test.ts`.
