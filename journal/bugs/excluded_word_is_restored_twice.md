# An excluded word was restored twice

**Who found it.** An independent test of restoring.

**How it showed.** Restoring a version brought back an excluded "not", which was still offered under Excluded work: "shall not not".

**Cause.** Only whole sentences were retired when a version typed them again.

**Fix.** Restoring a version retires all the excluded text that the version had.

**Cost.** One more deletion is signed.

**Test.** The story `wrong/excluded_word_is_restored_twice`.
