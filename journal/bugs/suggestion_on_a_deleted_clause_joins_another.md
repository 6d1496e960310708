# A suggestion on a deleted clause joins another

**Found by** an independent tester of the clients.

**How it showed.** "The landlord may end this at will" is suggested after the clause on pets, which is then deleted. The suggestion is not greyed, and once accepted it follows "The term is one year." Nothing is marked.

**Cause.** An insertion stood beside either neighbour. At the end of a clause or a sentence, one of those is the next newline or space, which outlasts it. At the start of a sentence, the space before did the same.

**Fix.** An insertion that has a blank on one side only stands by its other neighbour, and is outdated without that. Whole lines still stand by either.

**Cost.** Replacing the word that an insertion touches greys it too.

**Test.** The story `wrong/suggestion_on_a_deleted_clause_joins_another`, and `an_insertion_is_outdated_once_the_words_that_it_touched_are_gone`
