# A backup that 0.2.0 wrote is not known for a copy in a later dossier

**Found by** an independent test of the fixes to copied homes, keys and backups.

**How it shows.** Ben upgrades, joins a dossier and hears of a removal. He restores a backup from before the upgrade, even on a new disk, and reads that dossier's bundle. The person removed gets his new text.

**Cause.** Such a backup has no `first-folder`, and store succession.rs `note_folder` writes one as for an original. The anchors of its own dossiers show that it is a copy.

**Open.** `access/backup_by_the_last_release_serves_the_removed_in_a_later_dossier` is expected to fail.
