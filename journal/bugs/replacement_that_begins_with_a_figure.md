# A replacement that began with a figure was unmarked

**How it showed.** In an attack on [an earlier fix](replacement_parted_from_its_place.md). Ben deleted a clause, and Ann wrote "1. Item" or "30 days are allowed." in its place. Nothing was marked.

**Cause.** A stop before a figure, a bracket or a small letter ends no sentence. So her words were read as the end of the one before, and she had written no whole sentence.

**Fix.** In the search for a replacement, every stop before a space ends a sentence, and so does every line.

**Cost.** A new "Mr." or a new line of wrapped prose, written just where two people deleted a sentence, is marked too. That holds in old histories.

**Test.** `a_replacement_is_marked_though_it_reads_as_the_end_of_the_sentence_before` in the core's `bounds.rs`.

**A tester's attack.** 42 pairs of endings and beginnings; 29 were marked, and the rest were not whole sentences (after a colon, a semicolon or a quoted question). It broke when the old sentence or the next begins with a figure or a bracket.
