# Two copies with one bad bit each lost an exhibit

**How it showed.** In the story `lost/two_flipped_bits_lose_an_exhibit`, nobody could open a file of which every part was sound on one of two disks.

**Cause.** A damaged blob was offered to nobody, and a download went strictly in order.

**Fix.** A download keeps the set of missing segments, and asks each holder for just those. A holder of a part says so, sends what verifies and marks the rest as lacking. A part never counts as a copy when somebody frees theirs.

**Cost.** The request for segments has changed.

**Test.** `exhibits::two_damaged_copies_mend_each_other_and_a_damaged_hash_tree_mends_itself`. The tests of the command line that are named here fail with the program of 27b17ac.

**Attack.** A second engineer read the fix and its test, and tried nothing more.
