# A row that was added while one column was added and another deleted was unmarked

**How it showed.** It was left over from [ragged rows](figure_under_the_wrong_heading.md). The row has as many cells as the headings, and 900 stands under the new one. An exclusion that takes back such a change of columns did the same.

**Cause.** Only the count of cells was compared, and nothing recorded whether a row's author had seen the headings.

**Fix.** Whoever types a tab in a formatted document first records all that they have seen. A row is marked if one of its rules and the heading's were made unseen by each other, or if it had seen a rule of the headings that is now excluded (`content/misplaced/shifted.rs`). That is a few lookups for each rule, and no walk through the history. Keeping the row types its rules again. A line with no style that follows a table and has as many cells counts as a row, since the command line adds rows so.

**Cost.** A tab signs one more record, if colleagues have written since the last. Earlier releases recorded only the row above, so a few rows of old tables are marked needlessly.

**Test.** "a row that is added while a colleague adds one column and deletes another is marked", which was expected to fail, and the test after it, in `web/tests/misplaced.test.ts`. In 600 random pairs of changes to rows, columns and cells, 260 rows had a figure under another heading. All but two were marked, and in those the headings themselves were. Seven other rows were marked needlessly.

**Attack.** Another engineer found that [other changes to the headings](row_added_while_a_heading_is_retyped.md) marked no row.
