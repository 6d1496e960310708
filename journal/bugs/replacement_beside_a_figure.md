# A replacement was unmarked if the old sentence, or the next, began with a figure

**How it showed.** Ben deleted a sentence that was followed by "30 days are allowed.", and Ann wrote another in its place. Hers stood unmarked.

**Who found it.** An engineer who attacked [the fix for a replacement that begins with a figure](replacement_that_begins_with_a_figure.md).

**Cause.** That fix cut only the new text at every stop. The old was still read as one with its neighbour, of which Ben had kept some, so he had not deleted a whole sentence.

**Fix.** The old sentence is examined whole, and then in the same parts.

**Cost.** A line of wrapped prose that one person deletes and another replaces is marked too, also in old histories.

**Test.** `a_replacement_is_marked_though_the_old_sentence_reads_as_part_of_a_neighbour` in the core's `bounds.rs`.

**A tester's attack.** The six cases of the first script are marked, and edits made in turn in 37 random histories left no mark. It held.
