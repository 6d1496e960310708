# An editor could bar a colleague by a revocation that no longer removed them (partly open)

**How it showed.** Ben had once been removed and appointed again, and later moved the dossier. Mal, an editor, recorded that old revocation as a bar, and Ben was cut off. Mal can do the same with a demotion that missed the move.

**Cause.** The mover waives the revocations that he holds, but the record barred him, and the waivers of the barred are void. A demotion is a revocation and then a grant, and a record shows only the first.

**Fix.** An editor's record is not believed if the move itself waived it (`waived_by_move` in the core). **Open** for a revocation that the mover had not seen, or whose author became an admin again only after the move. No record can prove that nothing followed a revocation, and an honest editor who has heard only half of a demotion signs the very same one. Having those who hold the old dossier overrule it was considered and not built: they would disagree with those who do not, and an admin among them would see no bar to waive. The alert names the editor, and a waiver or his removal by a third person ends it.

**Cost.** A mover whose program is hostile can waive his own removal in the move, at colleagues who lack the old dossier and hear only from an editor. He could already leave his remover out.

**Test.** In `moving_bars`, `an_editor_cannot_bar_the_mover_by_a_removal_that_was_undone_before_the_move`, which failed before the fix. `an_editor_cannot_pass_off_a_demotion_that_missed_the_move_as_a_removal` is expected to fail.

**Attack.** Nobody but its author has tried to break this fix.
