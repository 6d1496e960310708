# Five more ways for a style or a figure to end on the wrong line, unmarked

**How it showed.** A tester found them in the last attack on [the marks for formatting](striking_merges_unmarked.md). Each takes only plain use, and none was made by that fix. The causes are from reading.

| What happens | Cause |
|---|---|
| A paragraph that is typed above one which a colleague makes a heading takes that style. | Only numberings are searched for a split. |
| A plain paragraph is deleted while a colleague numbers it, and the next line is numbered. | The editor takes the line feed before a line only if there is a style already. |
| So it is if that paragraph is moved. Another line is marked. | The style stays on the line feed that was left. |
| A clause that is added among items which a colleague indents stays at the old level. | Any numbered level counts as an item of the list. |
| Undo brings a row back after a colleague has deleted one middle column and added another, so a rent reads as a deposit. | Those edits are outside the words that the step watches. |

**Fix.** The first four went with [one function for lines](../lines.md); the clause among indented items is marked, since either level may be meant. A step of undo that brings back a row now remembers the headings, and is refused if their number has changed or one has moved.

**Test.** `web/tests/stray-styles.test.ts`, unchanged but for no longer being expected to fail.
