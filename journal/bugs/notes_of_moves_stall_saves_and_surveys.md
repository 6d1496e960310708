# An editor's notes of moves stalled saves and surveys

**How it showed.** `notes_of_moves_cannot_make_a_keystroke_read_beyond_its_budget` and
`a_survey_is_not_quadratic_in_an_editors_notes_of_moves`.

**Cause.** To follow one move onward, every note in its copy was read, and that was done for every move away from a marked sentence. None of
it was charged to a keystroke's budget.

**Fix.** Notes are indexed by their source, so a step is one lookup. A keystroke is charged for each move that it follows. Where marks times
moves exceed 4,096, the marks stay where they are.

**Cost.** One more index in the snapshot, whose version is raised.

**Test.** Those tests, in the core's `hostile_notes.rs`. They failed before the fix.

**Attack.** A second engineer found that [many copies of one source](many_copies_of_one_source_stall_a_survey.md) were still quadratic, which is fixed.
