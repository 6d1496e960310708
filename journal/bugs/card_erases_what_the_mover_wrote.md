# A card erased what the mover had written

**Who found it.** An independent test of moved clauses.

**How it showed.** Taking a colleague's word into a moved clause erased a "not" that the mover had put beside it. In Chinese it undid all her changes to the clause.

**Cause.** Everything between two spaces that the source and the copy share was replaced.

**Fix.** Whole words that were added beside the changed one stay, and each ideograph is a word. If a colleague's letters ran into some that the mover typed before moving, the sentence's own card quotes them.

**Cost.** None known.

**Test.** The story `lost/card_erases_what_the_mover_wrote`.
