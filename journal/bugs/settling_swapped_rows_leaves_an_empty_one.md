# Settling swapped rows left an empty one

**Who found it.** An independent test of moved clauses.

**How it showed.** Ann swapped two rows while Ben changed both prices. Taking his wordings left an empty row.

**Cause.** His wording lacked the first marked line, and so began with the newline of the second.

**Fix.** A wording that starts a line drops that newline.

**Cost.** None known.

**Test.** The story `wrong/settling_swapped_rows_leaves_an_empty_one`.
