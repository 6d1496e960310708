# An anchored edit was one character out in a new line

**Found by** an independent test of the clients.

**How it showed.** Replacing 900 in a line that a script had inserted gave "Fee:7500". The receipt of a very long text could not be used at all.

**Cause.** The offset counted in the last operation. Whole lines are signed with the newline before them, and a long text takes several operations.

**Fix.** The history cannot tell which newline was sent, so the receipt records it. Unless the last operation is just the text, its `name` goes on to list the characters that the text became. Whatever reads a name ignores that ending.

**Cost.** Such a name is longer, and is not spelt as in `tips`. A receipt from 0.4.0 counts as before.

**Test.** The story of this name, and `an_offset_counts_in_the_text_that_was_sent`.
