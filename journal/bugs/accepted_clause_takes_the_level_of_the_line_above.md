# An accepted clause takes the level of the line above (open)

**Found by** an independent tester of the clients.

**How it showed.** In *Suggesting*, Ann moves clause 2 above clause 1. Once that is accepted it has no number, the later clauses are one lower, and a reference to it reads §?. A new first clause from a Word file loses its number too. One that is typed before clause 2, after 1(b), becomes 1(c).

**Cause.** The suggestion's first slot holds the clause's style, but the accepted line has that of the line above. `plan_acceptance` in `suggestions/answering.rs` gives the insertion to `Styling::ByLine`, and the style seems to stay with the line that is pushed down. A typed clause has no style of its own at all.

**Open.**

**Test.** The story `wrong/accepted_clause_takes_the_level_of_the_line_above` is expected to fail.
