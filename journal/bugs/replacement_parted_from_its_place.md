# New sentences cleared the mark of a replacement

**How it showed.** Ben deleted a clause that Ann [replaced](replaced_sentence_undoes_a_deletion.md). Six new sentences between its place and hers left nothing marked.

**Cause.** The replacement was sought only among the sentences that are read with the place.

**Fix.** If the gap that she left runs to the end of those, her next letter beyond is found, passing over whatever she had not seen. The place is marked if that is her own and Ben had not seen it, or if the budget runs out first.

**Cost.** The mark is at the old place, so the replacement must be deleted by hand. If two people delete a clause, and some 16,000 characters are later typed just there, it is marked needlessly. A paste is one step, however long.

**Test.** `a_replacement_is_marked_however_many_sentences_have_parted_it_from_its_place` in the core's `bounds.rs`, which failed first, and the one after it.

**Attack.** From 1 to 400 sentences, paragraphs, blank lines or numbered items were put on either side, by either of the two or by a third. [Numbered items cleared the mark](replacement_that_begins_with_a_figure.md).
There is also none if she saw a colleague's sentences between hers and the clause before she cut it, and rightly: hers was not then in its place.
