# A move from a damaged copy let the removed back in

**How it showed.** In the story `access/move_from_a_damaged_copy_readmits_the_removed`, Ann's disk had lost her removal of Mal, and he was a member of the new dossier.

**Cause.** A move did not look for damage, and took the members from what was left.

**Fix.** It shares the fix of [move_from_a_damaged_copy_drops_text](move_from_a_damaged_copy_drops_text.md).

**Cost.** The same.

**Test.** `moving::a_damaged_copy_is_not_moved_until_it_is_mended`. The tests of the command line that are named here fail with the program of 27b17ac.

**Attack.** A second engineer read the fix and its test, and tried nothing more.
