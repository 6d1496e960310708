# Two restorations of one clause doubled it

**How it showed.** `wrong/two_restores_double_a_clause`: two people restored the same excluded clause while apart, and it stood twice with
no mark.

**Cause.** Each restorer types a copy of their own, and nothing tied a copy to its original.

**Fix.** A restoration notes its sentences as moved from their originals. Two copies are then marked as two moves of one sentence are, until
one is chosen away. A note for every sentence broke the daily quota when 12 MB were restored, and noting only the first 256 left the rest of a long
passage unmarked. So a run of more than eight sentences of one insertion has one note, of a new kind. It means nothing until a colleague restores that text too, and
`runs.rs` then marks and settles each sentence by itself.

**Cost.** Kind 10 of edit, in format 4. A note takes 432 bytes of quota for each run of up to 16 K characters, and for each other sentence, which includes every one that was typed.
Past restorations have no such notes. Nothing settles a whole passage at once.

**Test.** `a_clause_that_stood_twice_is_offered_if_two_people_each_delete_one_copy` in the core's `losses.rs`. Only the story was seen to
fail without the fix. `all_of_a_long_passage_that_two_people_restore_is_marked`, which was expected to fail, and the test after it are there too.

**Attack.** The cost fuzzer's corpus showed that the notes made thousands of small restorations hold up saves for too long. Text that would stand twice within one
sentence now gets no note, since that sentence collides anyway.

Another engineer signed notes of the new kind at random, and [found two bugs](overlapping_runs_upset_a_survey.md). None caused a panic or changed a mark once excluded.
Excluded notes are stepped over for each sentence near them: 4,000 cost a survey 0.3 s, and beyond about 14,000 they are set aside.
