# Whole lines that are imported, pasted or brought back go astray (open)

**How it showed.** A tester found these six in the last attack on the editor's fixes. Each takes only plain use, and repeats every time.

| What happens | Cause | Made by a fix? |
|---|---|---|
| Ann's import drops a line while Ben adds one just above it. His is joined to the line before: "Pay 40020 days of notice." It is marked, but neither wording is right. | The import deletes the line feed before its line, and his words hang on that. | [Yes](two_imports_number_the_closing_line.md) |
| Two imports drop clauses 1 and 2, and an empty clause stays, unmarked. | Both delete the one line feed between those. | The same |
| The first clause of a list that starts at 7 is cut and pasted back, and the list starts at 1. There is a notice. | Pasted clauses take the numbers of the list that is left. | [Yes](pasted_line_joins_the_next_footnote.md) |
| A plain paragraph that is pasted above a heading swaps styles with it. | Not traced | No |
| Undo doubles a clause that a colleague has typed again at the start of the next. | His edit is outside the words that the step watches. | No |

**Fix.** None was tried, since there was no time left to attack one. The two earlier fixes stay. Without them a closing line becomes a clause, and a footnote joins another, with no mark or notice, which we judged worse.
A line feed belongs to two lines, so whichever is deleted, some edit beside it goes wrong. A cure would have to mark or mend the result.

**Test.** Five of the seven in `web/tests/whole-lines.test.ts`, which are expected to fail.
