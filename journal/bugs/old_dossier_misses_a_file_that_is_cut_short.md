# A file that was cut short in the old dossier was not mended from the new one

**Found by** a tester's attack on [the fix for a vanished file](old_dossier_misses_the_file_beside_it.md), and repeated in a check of the documents.

**How it showed.** Ann's file for the old dossier was empty, and she had it whole for the new one. Ben's `fetch` in the old one said that nobody who held it could be reached.

**Cause.** Another dossier's file was sought only if none was there by that name. So Ann said that she held it, and found the damage only as Ben's one try failed.

**Fix.** A file that is shorter than its ciphertext counts as damaged as soon as it is looked for, and is then taken back as a vanished one is. Other damage is still found only by reading.

**Cost.** One more look at the disk for each file that is asked about.

**Test.** `moving_files::so_he_can_if_the_old_dossiers_file_is_cut_short`, which failed before.
