# A long chain of moves hung the survey

**How it showed.** `stops/collisions_follow_moves_for_ever`: one late change to a clause that had been moved 2,500 times hung `export`.

**Cause.** Bringing a survey up to date followed the chain one move at a time, and read all the hidden copies at each step.

**Fix.** After eight moves it surveys afresh, which is linear in the text and gives the same answer.

**Cost.** A change to a sentence that has been moved more often than that costs a whole survey.

**Test.** `a_late_change_to_a_clause_that_was_moved_many_times_costs_about_one_survey` in the core's `hostile_notes.rs`. Only the story was
seen to fail without the fix.

**Attack.** A second engineer read the fix, and tried [other shapes of moves](many_copies_of_one_source_stall_a_survey.md).
