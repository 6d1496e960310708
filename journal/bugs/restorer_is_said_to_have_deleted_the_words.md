# A restorer was said to have deleted the words

**Found by** an independent test of the command line.

**How it showed.** Ben restored an excluded sentence. `moments`, `why` and the previews of removals then gave his latest act as "Ben deleted" that sentence.

**Cause.** A restoring writes a copy and deletes the hidden original, and every deletion was described alike. Restoring a version does the same with deleted text.

**Fix.** A deletion is described by what its author could see. Text that was excluded in its causal past, or that it deletes again for the note of a copy, is said to be restored. It no longer counts among the characters that a stint deleted.

**Cost.** Describing a deletion of text that is now excluded works out the permissions as they were then.

**Test.** The story `wrong/restorer_is_said_to_have_deleted_the_words`.
