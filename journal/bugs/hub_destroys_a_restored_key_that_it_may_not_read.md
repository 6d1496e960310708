# A hub destroyed a restored key that it might not read

**Found by** an independent test of the operator's tools.

**How it showed.** Root put a hub's backed-up `key` back after a first start, and the file stayed root's. The hub, under its own user, wrote the first start's key over it and came up as another.

**Cause.** store `key.rs` counted any copy that could not be read as damaged, and a folder's owner may replace a file that he may not read.

**Fix.** A refused permission is no damage. For either copy of a key, sealed or not, it stops the command with an error that names the file, also in `recover`. A fault of the disk is still mended from the other copy.

**Cost.** A home with one such copy does not open until the file is given to its user or moved away.

**Test.** The story `lost/hub_destroys_a_restored_key_that_it_may_not_read`, which failed before.
