# Replace passes over German quotation marks

**Found by** an independent test of the fixes.

**How it showed.** Find and Replace all of "Mieter" pass over „Mieter“, which they found before Find and Search shared one table.

**Cause.** `letters.json` lacks the low quotation mark, which the list in `plain-query.ts` has.

**Test.** The story `wrong/replace_passes_over_german_quotation_marks`.

**Fix.** The table has that mark.
