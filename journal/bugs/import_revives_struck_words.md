# An import revived struck words

**How it showed.** Changing the 500 after a struck 400 gave a plain 400600. Capitals for "shall not" revived a struck "not".

**Who found it.** An independent test of folders and Word files.

**Cause.** New text took no formatting unless all that it replaced had the same.

**Fix.** Each formatted run passes to the same words in the replacement, in either case. Only a whole run does, since a shared first digit would make 450 read as 50.

**Cost.** None.

**Test.** `struck_words_stay_struck_when_their_neighbours_or_their_case_change` in `content/documents/tests.rs`.
