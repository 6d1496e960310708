# An unnoticed move brought a deleted clause back

**Who found it.** An independent test of moved clauses.

**How it showed.** Ben deleted a clause that Ann moved, and lengthened greatly or then typed over. It was back, unmarked.

**Cause.** A copy had to be mostly the old words, and one that was deleted was taken to be gone.

**Fix.** A sentence that begins or ends a longer one has moved. A copy that its mover typed over still stands.

**Cost.** A needless mark if someone moves a clause, deletes it and writes another there, while a colleague deletes it too. A sentence that is pasted into the middle of a far longer one is still not noticed.

**Test.** The story `wrong/unnoticed_move_brings_a_deleted_clause_back`.
