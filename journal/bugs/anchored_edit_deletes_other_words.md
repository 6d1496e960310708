# An anchored edit deleted other words

**Found by** an independent test of the clients.

**How it showed.** A script replaced its own placeholder, which a colleague had deleted. Seventeen characters of his sentence went instead.

**Cause.** The character was turned into a position, and the deletion counted from there.

**Fix.** A deletion is refused if its character is hidden, or if it would take other characters than the insertion had at that place, unless they are whole later insertions of the same author. A stretch that lies beyond the insertion is still counted in the present text, since the request does not say what its sender saw there.

**Cost.** Such a request gets 409.

**Test.** The story of this name, and `a_deletion_takes_no_other_words_in_place_of_its_own`.
