# A choice after a restored move leaves a blank line

**Found by** an independent test of the fixes.

**How it shows.** Ann deletes a clause that Ben moves. His work is excluded and restored, and she chooses her deletion. A blank line stays, unmarked, as it does not when the move simply arrives.

**Cause.** The mark from `restored_moves.rs` covers the words of the clause, but not the head of its line.

**Fix.** A choice that deletes a moved copy which is a whole line also deletes the newline that was pasted with it (`choice.rs`). It costs nothing.

**Test.** The story `wrong/choice_after_a_restored_move_leaves_a_blank_line`.
