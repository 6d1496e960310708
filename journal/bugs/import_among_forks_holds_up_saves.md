# An import into a sentence of many forks holds up saves for too long (open)

**How it showed.** The cost fuzzer was first given a body for importing a folder, with one letter added at the story's end. Under "replacements that collide" that save took 70,184 steps and 2.2 ms, where the bound is 40,000.
At half that scale it took 14,709, and at four times it 43,322, so it goes by what the last sentence holds.

**Cause.** No one step is to blame. Of 43,000 reads, 15,000 are the recorder's budget for the sentence, which runs out. It then records all that the author has seen and signs doubts, for 6,000. Signing those takes 5,000, and sealing and applying them
11,000. The other steps are memory. By reading, any first edit of that sentence costs as much; the fuzzer's `edit` is at the story's start.

**What was tried.** Only that count. A smaller budget would cause more needless marks, and would not be enough.

**A likely fix.** Have the recorder work on the copy on which the import is planned, so that only the signing holds up saves.

**Test.** `a_letter_that_is_imported_into_a_sentence_of_many_forks_is_saved_briefly`, which is expected to fail. The corpus still judges that save's growth, and its length under every other entry.
