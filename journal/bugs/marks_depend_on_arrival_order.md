# Two peers with one digest listed different collisions

**How it showed.** `wrong/marks_depend_on_arrival_order`: after Ann forked her log from a backup, Cy listed a collision and Dan did not.

**Cause.** A witness's own edits were taken to be those on the same branch, and a branch goes on into whichever fork arrived first. Reading
the code showed a second such place: the bound on notes of moves was applied to each row of changes, and rows are cut by arrival.

**Fix.** A witness's edits are those that they reach by `prev`, in order of seq. Moves are looked up once for each insertion.

**Cost.** None.

**Test.** `a_fork_that_changes_no_text_alters_no_mark_whichever_side_arrives_first` in the core's `collisions.rs`, and the random sessions
of `marks.rs`. Only the story was seen to fail without the fix.

**Attack.** A second engineer ran thousands more of the random sessions that compare orders of arrival. They caught one fault in a new fix before it landed, and none in this one.

A third ran 2,500 more, and some thousands that also rewrite sentences and restore long passages. No order of arrival mattered, but [a kept survey differed from a fresh one](kept_survey_misses_a_long_source.md).
