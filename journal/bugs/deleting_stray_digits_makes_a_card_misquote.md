# Deleting stray digits made a card misquote their author

**How it showed.** Ann moved a clause while Ben made its £500,000 into £750,000. She deleted the stray "750" by hand, and the card then said that he wrote "£,000".

**Who found it.** An independent test of merging.

**Cause.** Anybody's later deletion of the remains counted as a change to the moved line.

**Fix.** A deletion made after the move is heeded only from someone who left letters of their own at that spot (`revive_cleared_remains` in `moved_lines/source.rs`).
Heeding none would be simpler, but Ben may be in mid-word when the move arrives, and his backspaces then belong to his wording. A whole new line shows as it is, so every edit of it still counts.

**Cost.** Deleting a colleague's stray words no longer dismisses the card. It takes a choice.

**Test.** `whoever_deletes_stray_digits_changes_no_offer` and the one after it in `moved_lines/quoting.rs`.
