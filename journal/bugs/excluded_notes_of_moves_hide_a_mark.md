# Excluded notes of moves hid a mark

**How it showed.** `excluded_notes_of_moves_hide_no_mark`: sixteen notes by a removed editor cleared the mark of a moved sentence.

**Cause.** The bound of sixteen was applied before notes that do not count were left out.

**Fix.** `counted_moves` leaves them out first, for every lookup.

**Cost.** Excluded notes near a copy are passed over one by one, until they are set aside.

**Test.** That test, in the core's `hostile_notes.rs`. It failed before the fix.

**Attack.** A second engineer got the same effect with [an excluded paste](long_source_of_a_move_hides_a_mark.md), which is fixed.
