# A bad bit in an exhibit's hash tree made it unreadable

**How it showed.** In the story `lost/bad_bit_in_an_exhibits_hash_tree`, the only copy could not be opened, though all its content was sound.

**Cause.** A failed proof set the blob aside, and nothing rebuilt the tree.

**Fix.** When a proof fails, and whenever a download resumes, the ciphertext is hashed again. If that gives the blob's name, the tree is rewritten.

**Cost.** One more reading of the file when damage is met.

**Test.** `blobs::a_damaged_hash_tree_is_rebuilt_from_the_content` in the store, and `exhibits::two_damaged_copies_mend_each_other_and_a_damaged_hash_tree_mends_itself`. The tests of the command line that are named here fail with the program of 27b17ac.

**Attack.** A second engineer read the fix and its test, and tried nothing more.
