# Two restorations of one clause doubled it

**How it showed.** `wrong/two_restores_double_a_clause`: two people restored the same excluded clause while apart, and it stood twice with
no mark.

**Cause.** Each restorer types a copy of their own, and nothing tied a copy to its original.

**Fix.** A restoration notes each sentence as moved from its original. Two copies are then marked as two moves of one sentence are, until
one is chosen away.

**Cost.** A note of 432 bytes of quota for each restored sentence.

**Test.** `a_clause_that_stood_twice_is_offered_if_two_people_each_delete_one_copy` in the core's `losses.rs`. Only the story was seen to
fail without the fix.
