# An import revived struck words in a sentence that was moved and reworded

**How it showed.** A clause was moved in a file and its last word changed. Its struck "not" came back plain.

**Who found it.** An independent test of folders and Word files.

**Cause.** Formatting followed only sentences that read exactly as before.

**Fix.** It follows every [paired passage](../pairing-passages.md), word by word.

**Cost.** The texts of a formatted document are paired twice.

**Test.** `a_sentence_that_is_both_moved_and_reworded_keeps_its_striking` in `content/documents/tests.rs`.
