# Moving a chapter often stranded comments and sub-clauses

**Who found it.** An independent test of moved clauses.

**How it showed.** After eight moves of a long chapter its comments quoted nothing, and a moved clause in another document lost the card that carries a colleague's sub-clause.

**Cause.** The budget for following moves grew with the text that shows, while each move costs its whole length. A character was also followed through 32 moves at most.

**Fix.** The budget grows with all the counted text that was ever inserted, so every move pays for itself, and nothing else limits the number of moves.

**Cost.** Listing comments and marks takes longer in a dossier in which much has been moved.

**Test.** The stories `wrong/moving_a_chapter_often_strands_its_comments` and `wrong/moving_a_chapter_strands_another_documents_sub_clause`.
