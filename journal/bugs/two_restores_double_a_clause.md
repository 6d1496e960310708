# Two restorations of one clause doubled it

**How it showed.** `wrong/two_restores_double_a_clause`: two people restored the same excluded clause while apart, and it stood twice with
no mark.

**Cause.** Each restorer types a copy of their own, and nothing tied a copy to its original.

**Fix.** A restoration notes its sentences as moved from their originals. Two copies are then marked as two moves of one sentence are, until
one is chosen away. At first every sentence was noted, and restoring 12 MB then broke the daily quota in an older test. Now about 256 are,
and always the first of each passage.

**Cost.** A note of 432 bytes of quota for each of those sentences. Of a longer passage that is restored twice, only the start is marked.

**Test.** `a_clause_that_stood_twice_is_offered_if_two_people_each_delete_one_copy` in the core's `losses.rs`. Only the story was seen to
fail without the fix.

**Attack.** The cost fuzzer's corpus showed that the notes made thousands of small restorations hold up saves for too long. Text that would stand twice within one
sentence now gets no note, since that sentence collides anyway. That only the start of a long passage is marked is a known issue, with a test in `unmarked.rs`.
A note for every sentence is the attempt that broke the quota, and one note marks only one sentence.
