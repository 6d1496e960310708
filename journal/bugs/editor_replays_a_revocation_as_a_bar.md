# An editor could bar a colleague by a revocation that no longer removed them

**How it showed.** Ben had once been removed and appointed again, and later moved the dossier. Mal, an editor, recorded that old revocation as a bar, and Ben was cut off. Mal could do the same with a demotion that missed the move.

**Cause.** A record showed one revocation, and nothing of what had followed it. Those who knew better could not say so.

**Fix.** Records are now [transcripts](bar_is_unknown_to_a_colleague_without_the_old_dossier.md), judged together with what a peer holds. The move's own shows what was undone before it. Whoever holds the rest of a demotion serves its subject, and records that rest for the others.

**Cost.** A colleague who has only the first half bars its subject until the second comes, as a member of the old dossier would. Nothing can show that no grant followed.

**Test.** In `moving_bars`, `an_editor_cannot_bar_the_mover_by_a_removal_that_was_undone_before_the_move` and `an_editor_cannot_pass_off_a_demotion_that_missed_the_move_as_a_removal`. Each failed before its fix.

**Attack.** Another engineer found, by reading, no way for an editor to undo what the move recorded. Where a flood left it nothing to record, [an old revocation could still be turned on a colleague](flood_blames_the_mover_for_a_removal.md).

**An experiment** read only admins' records, so that no editor could bar anyone. A colleague who had an honest editor's records then served the man who was removed, as she does not otherwise. That leak is worse.
Nor can a demotion's revocation name its grant, since the grant must name the revocation.
