# An import takes a colleague's digit for its own

**Found by** an independent test of the clients. It is open.

**How it shows.** Ben makes 12 into 18 by typing over the 2, while Ann makes it 8 in a file. Her import leaves 8, unmarked.

**Cause.** His keystroke spells her new word, so it is taken for her change, made already. The digit that he kept is then deleted as if she had seen his edit.

**Test.** The story `lost/import_takes_a_colleagues_digit_for_its_own`.
