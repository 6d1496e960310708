# A paste gave two clauses one number, or the rest of a row to another party

**How it showed.** An engineer who attacked the fixes for pastes [into lists](paste_restarts_the_clauses_after_it.md) and [into cells](paste_splits_its_row.md) found both. Three paragraphs that were pasted into the middle of clause 1 left two clauses 1, and nothing was said. Two rows that were pasted over "Port, 100" of "Port, 100, 20" gave the 20 to the second of them, and one row with its line's end left the 20 on a row of its own.

**Cause.** The second half of a clause was given the style of the first, start and all. A row was protected only if the selection lay within one cell.

**Fix.** The second half counts on from the first, and the change of numbers is told. A row is protected whenever one of its cells is left standing. Several cells replace as many that are selected, and otherwise go beside the row.

**Cost.** None.

**Test.** "the middle of a clause" and "over several cells", in `web/tests/pasting.test.ts`, which failed before the fix.
