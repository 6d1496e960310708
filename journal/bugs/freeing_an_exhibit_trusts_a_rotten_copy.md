# Freeing an exhibit trusted a rotten copy

**How it showed.** In the story `lost/freeing_an_exhibit_trusts_a_rotten_copy`, Ann freed her good copy because Ben was said to hold it, and his had a bad bit.

**Cause.** A holder answered from the name of a file, without reading it, and the asker deleted on that word.

**Fix.** `exhibits/freeing.rs` in the node is the one place that deletes a copy. It sends a fresh challenge, and the holder reads, verifies and hashes every segment under it. The asker compares each answer with its own copy, so a liar who lacks the file fails too. A peer that is freeing a file proves nothing meanwhile, so holders cannot rely on each other in a circle.

**Cost.** Both laptops read the whole file for a free. The protocol has a new request.

**Test.** `exhibits::a_copy_is_not_freed_on_the_word_of_a_holder_whose_own_has_rotted`. The tests of the command line that are named here fail with the program of 27b17ac.

**Attack.** A second engineer played a holder who replays old answers, breaks off, or lacks one segment, and no copy was freed (`a_copy_is_freed_only_for_a_holder_who_meets_the_challenge_for_every_segment` in the node). A holder who proves a file and then deletes it cannot be stopped. Freeing [in two dossiers at once](two_frees_in_two_dossiers_lose_an_exhibit.md) did lose a file, and is fixed.
