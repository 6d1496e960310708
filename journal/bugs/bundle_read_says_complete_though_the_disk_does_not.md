# `bundle read` says that a copy is complete, though the disk does not

**Found by** an independent test of the operator's tools, as a lead.

**How it shows.** The disk turns out to be full at one of the last flushes of a first `bundle read`. The command succeeds, but at its next start the copy is incomplete, and cannot be edited.

**Cause.** node dossier/open.rs only logged a failure to record that the copy is complete. That suits a sync, which will be repeated, and not a bundle.

**Fix.** `complete_by_bundle` fails unless the inventory and the marks are saved. Reading the bundle again then completes the copy.

**Cost.** A few more flushes, once for each first copy.

**Test.** The story `wrong/bundle_read_says_complete_though_the_disk_does_not`.
