# A row that is added while one column is added and another deleted is unmarked (open)

**How it showed.** It was left over from [ragged rows](figure_under_the_wrong_heading.md). The row has as many cells as the headings, and 900 stands under the new one.

**Cause.** Only the count of cells is compared.

**Fix.** None yet, and none was tried in code. The row would be marked if a rule of the first row was made unseen by every rule of its own. Asked plainly, that is a walk through the history for each row at each listing, which a hostile editor could make long. It needs a bound that does not depend on the order of arrival.

**Cost.** None.

**Test.** "a row that is added while a colleague adds one column and deletes another is marked", in `web/tests/misplaced.test.ts`, is expected to fail.
