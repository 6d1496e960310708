# A clause that was moved from below a disputed one lost the mover's words

**Found by** an independent test of the editor.

**How it showed.** Ann moved a clause and changed a word of it, while Ben changed its figure. Both changed the clause above its old place. The moved clause's only wording took back Ann's word.

**Cause.** Ben's figure showed at the end of the disputed clause, so that clause's mark counted as a cause of the move's dispute. The move's card, which merges both people's words, then gave way to a tangle's, which offers only Ben's version.

**Fix.** A sentence whose own line is in dispute only for its words is no part of a move that left stray letters in it. Each keeps its own card. If that line was itself moved, dropped or imported, the two are still one tangle:
parting those too [garbled two random stories](../recorded-clauses.md).

**Cost.** None.

**Test.** `a_moved_clause_keeps_both_peoples_words_though_the_one_above_its_old_place_is_in_dispute`, which settles the cards in every order. The story of this page's name, in `wrong/`.
