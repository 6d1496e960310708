# A retyped clause lost its mark when it was changed and moved again

**How it showed.** In an attack on [an earlier fix](typed_copy_with_a_new_start_is_unmarked.md). Ann typed out elsewhere a clause that Ben had deleted, changed its first word, and moved it once more. It stood, unmarked.

**Cause.** A typed copy is known by its first keystroke, which the second move did not take along. So nothing led from one move to the next, and the copy seemed to be gone.

**Fix.** A typed copy is not taken to be gone if a move begins in the hidden text that was written beside that keystroke, or if there are over 64 such characters. The deletion is then marked at the old place.

**Cost.** The copy must be deleted by hand. A typed copy of over 64 characters that was really deleted leaves a needless mark, if a colleague deleted the original.

**Test.** `a_typed_copy_stays_marked_if_its_start_is_changed_and_it_is_moved_again` in the core's `bounds.rs`.

**A tester's attack.** A typed copy was given a new start and moved, at once and after a long import. It held.
