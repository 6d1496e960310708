# A backup that 0.2.0 wrote is not known for a copy in a later dossier

**Found by** an independent test of the fixes to copied homes, keys and backups.

**How it shows.** Ben upgrades, joins a dossier and hears of a removal. He restores a backup from before the upgrade, even on a new disk, and reads that dossier's bundle. The person removed gets his new text.

**Cause.** Such a backup has no `first-folder`, and store succession.rs `note_folder` writes one as for an original. The anchors of its own dossiers show that it is a copy.

**Fix.** The first start asks those anchors before it loads anything, and notes that the home is a copy if one says so. A first try did that only while earlier moves were tied, and failed, since 0.2.0 had tied them. A backup with no dossier has no anchor, and still cannot be told from its original.

**Cost.** A home that is moved and upgraded at once waits, as any copy does, in older dossiers that it joins.

**Test.** `access/backup_by_the_last_release_serves_the_removed_in_a_later_dossier`, which failed before.
