# A kept survey missed a mark, and a mark could never be settled

**How it showed.** In random sessions that rewrite sentences and restore long passages. At seed 10137 a peer that had been running listed fewer collisions than one just started.
At seed 11193 a collision had no wordings, and outlasted every choice.

**Cause.** A kept survey finds a move by its note, at the start of its source, and so missed a change many sentences into that source. And a sentence asked for the last 16 moves of
all that was pasted with it, as far as it had read. Describing reads further than surveying, so there its own move was crowded out.

**Fix.** A copy is examined at every update while any text shows in its source. A sentence asks only for the moves into its own characters.

**Cost.** Those copies are few, but each is read again until the words that were left behind are gone.

**Test.** Those seeds of `so_are_the_marks_of_rewritten_sentences_and_of_long_passages_that_are_restored`, in the core's `marks.rs`. Both failed before the fix.

**Attack.** A second engineer compared kept and fresh surveys after each of an editor's random notes, and [they differed](overlapping_runs_upset_a_survey.md).
