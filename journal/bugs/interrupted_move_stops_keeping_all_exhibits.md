# An interrupted move stopped keeping all exhibits

**Found by** an independent test of disks and backups.

**How it showed.** After Ctrl-C, the new dossier was there, but `--keep-all` had not followed it.

**Cause.** The setting was carried over after the pointer was signed, and a second run is then refused.

**Fix.** It is carried over before the new dossier is written.

**Cost.** None seen.

**Test.** The story `wrong/interrupted_move_stops_keeping_all_exhibits`. It failed before.
