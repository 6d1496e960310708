# A restored backup passes for whole after any sync

**Found by** an independent test of the latest fixes.

**How it shows.** Ann's parcel expires before the archive collects it. The archive is restored from a backup that awaits that work. It syncs with Ben, who lacks the work too, and its next backup passes for whole.

**Cause.** tideline-node dossier/open.rs calls `note_rest_of_backup` as soon as any one peer is in sync.

**Open.** The story `wrong/restored_short_backup_passes_after_any_sync` is expected to fail.
