# Kept typing went into another clause with the same words, or was saved twice

**How it showed.** In an attack on [the fix for a restored home](typing_over_a_restored_home_alters_a_figure.md).

**Cause.** A sentence had to be there once in the new text, but could have been there twice in the old. And sentences pasted beside one leave it whole, so it was found even when the paste had been saved.

**Fix.** `text/passages.ts` strands typing in a sentence that was repeated, and typing at the edge of a sentence whose first word is already beside it.

**Cost.** A little more is stranded needlessly. While anything is unsaved, the text is searched ten times a second.

**Test.** Three more cases in "typing is placed only", in `web/tests/stranded.test.ts`. The first was seen to fail before the fix.

**Attack.** Another engineer [broke it with a clause that had been copied](kept_typing_lands_in_the_clause_it_was_copied_from.md). Three random runs of like keystrokes in two windows, among kills, freezes and reloads, lost and doubled nothing.
