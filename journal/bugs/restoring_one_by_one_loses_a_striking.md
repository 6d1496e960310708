# Restoring one by one lost a striking

**Who found it.** An independent test of restoring.

**How it showed.** Ben struck out a word of Dee's, and both were excluded. Her work was restored and then his, and the word was live.

**Cause.** Only formats of text that shows were listed, and his was on the hidden original.

**Fix.** An excluded format follows its text to the restored copy, unless somebody has set that attribute there since.

**Cost.** Listing reads the restorations of each document in which the author has excluded formats.

**Test.** `a_striking_follows_text_that_was_restored_without_it`.
