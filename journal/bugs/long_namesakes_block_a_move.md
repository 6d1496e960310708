# Long namesakes blocked a move

**How it showed.** In the story `stops/long_namesakes_block_a_move`, every move failed, and left an empty dossier.

**Cause.** The numbered name was over the limit, and the dossier had been founded by then.

**Fix.** A name that its number makes too long is copied as it was signed. A move now signs the whole new dossier in memory, checks that it loads, and then writes it and the pointer in one turn of the old dossier (`moving/making.rs`, and `founding.rs` in the node).

**Cost.** None.

**Test.** `moving::namesakes_with_the_longest_names_are_moved`. The tests of the command line that are named here fail with the program of 27b17ac.

**Attack.** A second engineer read the fix and its test, and tried nothing more.
