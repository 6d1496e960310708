# An accepted clause takes the level of the line above

**Found by** an independent tester of the clients.

**How it showed.** In *Suggesting*, Ann moves clause 2 above clause 1. Once that is accepted it has no number, the later clauses are one lower, and a reference to it reads §?. A new first clause from a Word file loses its number too. One that is typed before clause 2, after 1(b), becomes 1(c).

**Cause.** A suggestion recorded only the styles that differed from the line on screen, and Enter among suggested words recorded none. Accepting gives a line with no style that of its neighbours.

**Fix.** A suggestion that breaks lines, from the editor or from Word, records the style of each line that it begins.

**Cost.** A few bytes for each suggested line.

**Test.** The story `wrong/accepted_clause_takes_the_level_of_the_line_above`, and `suggestions.test.ts`
