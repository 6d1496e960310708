# An import takes a colleague's digit for its own

**Found by** an independent test of the clients.

**How it shows.** Ben makes 12 into 18 by typing over the 2, while Ann makes it 8 in a file. Her import leaves 8, unmarked.

**Cause.** His keystroke spells her new word, so it is taken for her change, made already. The digit that he kept is then deleted as if she had seen his edit.

**Fix.** A replacement has been made already only if what it replaces is gone, or the place now reads as the file does, or a passage of sixteen bytes or more is still there.

**Cost.** None.

**Test.** `a_colleagues_keystroke_is_the_files_change_only_if_the_figures_agree`. The story `lost/import_takes_a_colleagues_digit_for_its_own`.
