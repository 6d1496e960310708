# An import moved a comment to another clause

**How it showed.** Swapping two clauses in a file put a comment on "the rent" onto "the county court".

**Who found it.** An independent test of folders and Word files.

**Cause.** The two were compared word by word, and a shared "the" was kept.

**Fix.** [Passages are paired](../pairing-passages.md) before words are compared, so the comment follows a whole move.

**Cost.** None besides.

**Test.** `no_record_lends_its_words_to_another_however_they_are_sorted_dropped_and_reworded` in `content/diff/tests.rs`, on 2,100 lists.
