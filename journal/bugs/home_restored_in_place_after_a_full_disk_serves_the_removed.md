# A home that is restored in place after a full disk serves the removed

**Found by** an independent test of the fixes to restored homes, Search and versions.

**How it showed.** Ben backs up his home with `cp -a`. While his disk is full he hears of Mal's removal. He makes room, and copies the backup over his home.
The home does not notice that it is restored, and sends his new text to Mal.
With CONTROL=1 the disk was never full.
The program from before those fixes does not do this.

**Cause.** store anchor.rs `anchor_in_place` keeps the witness's inode, so the identity in the backup's anchor fits again once `cp -a` has put its time of writing back.

**Fix.** A witness that is renewed in place takes a third name, so that a backup which is copied over the home makes a new file under the old one.

**Test.** The story `access/home_restored_in_place_after_a_full_disk_serves_the_removed`, which failed before.
