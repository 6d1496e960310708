# A home that was restored in place served the removed in a later dossier

**Found by** an independent test of the operator's tools.

**How it showed.** Ben backed up his home, joined a dossier, and heard of a removal. He put the backup back as `rsync -a --delete` does, and read that dossier from last night's bundle. It sent the removed man new text at once.

**Cause.** A copy of a home was known only by the birth of its folder, which such a tool leaves alone.

**Fix.** A file holds its own birth, and is made afresh whenever the home gains a dossier (store `succession.rs`). An earlier one cannot be put back with its birth, so the home is then a copy, as of that moment.

**Cost.** One more durable write for each new dossier. A tool that skips files whose size and second of writing agree misses a dossier that was joined within a second of the one before.

**Test.** The story `access/home_restored_in_place_serves_the_removed_in_a_later_dossier`, which failed before, and the store's `a_backup_that_lacks_a_dossier_is_a_copy_however_it_is_put_back`.
