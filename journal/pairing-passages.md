# Which line is which

**The problem.** Whatever an import keeps carries its comments, and any edit that a colleague is making there. A shortest diff keeps as much as it can, so in a sorted list it kept "is owed … pounds"
of Abbot's line as part of Turner's, and a colleague's figure went with it. An independent test lost a line in 43 of 300 random lists that way. The aim is not the shortest diff, but one that keeps a word only within the same passage.

| Option | Why not |
|---|---|
| Replace every changed line whole | A colleague's edit elsewhere in the line would always collide, and a replace-all would take every comment off its words |
| Take out only sentences that read exactly the same | It fails when a sorted file is also reworded, and a sentence that every line has is still matched across lines |
| A patience diff | It has no anchors when every line changes, and still compares a moved line with what took its place |
| Score every old line against every new one | Quadratic, and like lines score alike |
| **Pair passages by what they alone share; take out those that moved; cut at the rest** | Chosen |

Paragraphs are paired first, then lines, then sentences (`content/diff/pairing.rs`). Two are a pair if they alone read so, or if they are alike and share the most words that no other has. A tie pairs nothing, and words are then compared as before.

**Wrong turns.** Counting a word as rare among only the changed passages made any dropped line a move of any added one of the same form. Cutting at every pair typed again the words that had passed to the next line when
a text was wrapped anew, so no cut is made where words have crossed. And when one fee goes from 400 to 500 and another from 500 to 600, the first reads as the second did: an open chain of such corrections is no move.

**Cost.** A moved passage is typed again whole, where the words that it shared with its successor used to be kept. Each text is read up to six more times.
