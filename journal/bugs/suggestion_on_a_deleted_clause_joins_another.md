# A suggestion on a deleted clause joins another (open)

**Found by** an independent tester of the clients.

**How it showed.** "The landlord may end this at will" is suggested after the clause on pets, which is then deleted. The suggestion is not greyed, and once accepted it follows "The term is one year." Nothing is marked.

**Cause.** `place_between` in `suggestions/placing.rs` falls back on the character to the right. At a line's end that is the next line's newline, which outlives the clause.

**Open.**

**Test.** The story `wrong/suggestion_on_a_deleted_clause_joins_another` is expected to fail.
