# A clause that is cut and pasted as a suggestion loses its references (open)

**Found by** an independent tester of the clients.

**How it showed.** In *Suggesting*, Ann cuts clause 2 and pastes it after clause 3. Once both halves are accepted, the reference to it reads §?.

**Cause.** A paste drops an anchor while any of its words are still in the text, as those of a suggested cut are.

**Open.**

**Test.** The story `wrong/clause_cut_and_pasted_as_a_suggestion_loses_its_references` is expected to fail.
