# Joining on a nearly full disk hid a later restoring

**Found by** an independent test of disks and backups.

**How it showed.** A backup that was put back in place passed for the original, and served the removed.

**Cause.** There was no room for the home's new witness. That error was dropped, and the dossier was marked as anchored.

**Fix.** With no room for a new witness the old one is deleted, which is enough to show up a backup. If that fails too, the dossier is not marked, and it is tried again.

**Cost.** None seen.

**Test.** The story `access/joining_on_a_nearly_full_disk_hides_a_later_restoring`. It failed before.
