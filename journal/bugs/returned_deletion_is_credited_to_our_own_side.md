# A returned deletion is credited to our own side

**Found by** an independent tester of the clients, by reading the code and then on real peers.

**How it showed.** Ann's suggestion ended one paragraph. Cy deleted the words of the next, with tracking on. The deletion came in as Ann's. His replacement of its first words came in as "Ann and Cy".

**Cause.** The reader of the file scatters the two changes over the paragraph break, so the knot does not keep ours. `compare` (`editor/markup/departures.rs`) then makes one suggestion of the rest, and `authors` names whoever adds words anywhere in the knot, which includes our own suggestion.

**Fix.** The reader parts two people's changes wherever the end of a line or a cell that both readings have lies between them. That also cures a deletion of ours, which was said to be struck out. And a suggestion that is made of the rest of a knot is not credited to changes that only repeat ours.

**Cost.** None.

**Test.** The story of this name, which failed before, and `word-return.test.ts`.
