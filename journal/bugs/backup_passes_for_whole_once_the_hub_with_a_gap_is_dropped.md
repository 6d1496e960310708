# Backups pass for whole once the hub with a gap is dropped

**Found by** an independent test of the fixes to copied homes, keys and backups.

**How it shows.** Ann's parcel expires at one of two hubs, and the archive's backup fails. An admin who lacks it too drops that hub, and backups pass without her work. A copy that was restored from the short backup does so only since answers at a hub end its wait.

**Cause.** Node dossier/mailboxes.rs ignores a gap at a hub that is left behind, and carries no doubt to the listed ones. short_backup.rs takes an answer at a listed hub from someone who has the same gap.

**Open.** `wrong/backup_passes_for_whole_once_the_hub_with_a_gap_is_dropped` is expected to fail.

**An attempt that failed.** A gap was made to count for as long as its hub is visited. The story then held, and backups passed again once the work had come. But
`expiry::a_restored_sole_admin_who_meets_an_absentee_does_not_trust_a_deserted_hub` failed: nobody comes back to answer at a deserted hub, so its user was still told that work may be missing.
It was undone. A cure must carry the doubt to the listed hubs, and have answers there say whether they cover the dropped one. The restored half [is fixed](restored_short_backup_passes_after_any_sync.md) while that hub is visited.
