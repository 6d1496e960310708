# A figure was unmarked if its table's headings were deleted behind it

**How it showed.** An engineer who attacked [the fix for long tables](figure_far_below_its_headings.md) found it. A 9 waited to be saved under "Owed" while another window deleted that row, which left it under "Paid". Whoever fixed it found three more: a colleague deletes the headings, or joins the table to the one above, or types over the whole row of headings, after which only a figure in the last column was marked.

**Cause.** A figure was compared only with the edits of the row that now shows at the top, column by column.

**Fix.** A table's former headings are read too: the hidden rows that some of its rows once stood under (`Dossier::former_headings`). A figure or a row is marked if it was made in sight of those and apart from their deletion. So is one that was typed apart from every tab of headings that were typed over.

**Cost.** Listing the marks reads each table's hidden characters once. A figure is marked if a colleague deletes a spare first row at the same time, and in joined tables so is one in the upper table. If an earlier release recorded no sight with the deletion of a first row, its rows may be marked needlessly. A colleague's figure in the row that becomes the first is not marked, since no heading stands over it.

**Test.** Those with "deletes its headings" and "types over all the headings" in `web/tests/misplaced.test.ts`. All failed before the fix but the two "for others", which were right already.

**A tester's attack.** A figure was changed while a colleague deleted the headings, another row, or the line above the table. Only the first was marked, which is right. When the headings were moved below the figure, the moved row was marked and the figure was not.
