# A move from a damaged copy dropped text

**How it showed.** In the story `lost/move_from_a_damaged_copy_drops_text`, the new dossier lacked a saved sentence, and verified.

**Cause.** A move did not look for damage.

**Fix.** It asks whether the copy is whole and sound, both when it takes its cut and when it writes.

**Cost.** A damaged dossier cannot be moved until it is mended or the loss is accepted.

**Test.** `moving::a_damaged_copy_is_not_moved_until_it_is_mended`. The tests of the command line that are named here fail with the program of 27b17ac.

**Attack.** A second engineer read the fix and its test, and tried nothing more.
