# A quiet dossier is called stale just after a sync (open)

**Found by** an independent test of the fixes to access, disks and backups.

**How it showed.** Ann synced with an always-on reader after three quiet days, and both were done. The reader's `bundle write` then gave `stale`: "it has synced with no colleague or hub for 3 days".

**Cause.** By reading, `note_synced` (`crates/tideline-node/src/dossier/last_synced.rs`) runs only in an open dossier. One that is closed and has nothing new is found to be in sync from its summary, and no time is noted.

**Fix.** The time is also noted when a closed dossier is found to agree with a colleague or a hub.

**Cost.** One small read for each such stream or look, and at most one write an hour. A stream that stays idle for days notes only its beginning.

**Test.** The story `wrong/quiet_dossier_is_called_stale_after_a_sync` is expected to fail.
