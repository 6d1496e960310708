# A restored backup passes for whole after any sync

**Found by** an independent test of the latest fixes.

**How it shows.** Ann's parcel expires before the archive collects it. The archive is restored from a backup that awaits that work. It syncs with Ben, who lacks the work too, and its next backup passes for whole.

**Cause.** tideline-node dossier/open.rs calls `note_rest_of_backup` as soon as any one peer is in sync.

**Fix.** The wait ends as the original's gap would have (`dossier/short_backup.rs`): once every colleague who can write has been in sync, or colleagues have answered at a listed hub and nothing is missed at any.
Those who have answered are kept in a record, so they need not be online together.

**Cost.** With no hub, such a copy's backups fail until every editor has synced with it, a later whole bundle is read, or `accept-loss` is run.

**Attack.** An admin dropped the hub that had the gap, and his answer at the other ended the wait. A dropped hub now counts for as long as it is visited. A copy that was never restored still forgets such a gap.

**Test.** The stories `wrong/restored_short_backup_passes_after_any_sync`, `wrong/restored_short_backup_passes_once_its_hub_is_dropped` and `stops/restored_short_backup_waits_though_it_is_answered`, which failed before.
