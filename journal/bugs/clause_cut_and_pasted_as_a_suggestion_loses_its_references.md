# A clause that is cut and pasted as a suggestion loses its references

**Found by** an independent tester of the clients.

**How it showed.** In *Suggesting*, Ann cuts clause 2 and pastes it after clause 3. Once both halves are accepted, the reference to it reads §?.

**Cause.** A paste dropped an anchor while any of its words were still in the text, as those of a suggested cut are.

**Fix.** In *Suggesting*, words that the user has suggested deleting count as gone, and an anchor that another suggestion would put in counts as taken.

**Cost.** Until both halves of the move are accepted, the clause is there twice, and references go to the first.

**Test.** The story `wrong/clause_cut_and_pasted_as_a_suggestion_loses_its_references`
