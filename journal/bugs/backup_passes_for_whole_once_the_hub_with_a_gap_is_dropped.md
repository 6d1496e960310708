# Backups pass for whole once the hub with a gap is dropped

**Found by** an independent test of the fixes to copied homes, keys and backups.

**How it shows.** Ann's parcel expires at one of two hubs, and the archive's backup fails. An admin who lacks it too drops that hub, and backups pass without her work. A copy that was restored from the short backup does so only since answers at a hub end its wait.

**Cause.** Node dossier/mailboxes.rs ignores a gap at a hub that is left behind, and carries no doubt to the listed ones. short_backup.rs takes an answer at a listed hub from someone who has the same gap.

**Open.** `wrong/backup_passes_for_whole_once_the_hub_with_a_gap_is_dropped` is expected to fail.
