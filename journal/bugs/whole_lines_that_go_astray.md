# Whole lines that are imported, pasted or brought back go astray

**How it showed.** A tester found these six in the last attack on the editor's fixes. Each takes only plain use, and repeats every time.

| What happens | Cause | Made by a fix? |
|---|---|---|
| Ann's import drops a line while Ben adds one just above it. His is joined to the line before: "Pay 40020 days of notice." It is marked, but neither wording is right. | The import deletes the line feed before its line, and his words hang on that. | [Yes](two_imports_number_the_closing_line.md) |
| Two imports drop clauses 1 and 2, and an empty clause stays, unmarked. | Both delete the one line feed between those. | The same |
| The first clause of a list that starts at 7 is cut and pasted back, and the list starts at 1. There is a notice. | Pasted clauses take the numbers of the list that is left. | [Yes](pasted_line_joins_the_next_footnote.md) |
| A plain paragraph that is pasted above a heading swaps styles with it. | Not traced | No |
| Undo doubles a clause that a colleague has typed again at the start of the next. | His edit is outside the words that the step watches. | No |

**Fix.** The dropped line and the list that starts at 7 went with [one function for lines](../lines.md). The plain paragraph came as plain text, and so kept the heading's place; lines that go in at the start of a heading now push it down.
Undo now keeps deleted lines with the line feed before them, where a colleague's new line arrives.

**Still open.** Dropping the first line and the second apart leaves a blank line, now marked and mended by one choice. Adding a line between them while the first is dropped does too, and joins it to the next; one choice mends that as well. [The design's page](../lines.md#not-cured) says why.

**Test.** `web/tests/whole-lines.test.ts`, of which "leave no empty one" and "does not run into the next" are expected to fail.
