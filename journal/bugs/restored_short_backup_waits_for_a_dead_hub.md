# A restored short backup waits for a dead hub

**Found by** an independent test of hubs.

**How it shows.** The archive is restored from a backup that awaited work, and its hub is dead. Ann lists another in its place and answers there. The archive
has all the work, but its backups fail until the dropped hub is forgotten. They passed 40 days later.

**Cause.** Node dossier/short_backup.rs `review_short_backup_after_visit` needs every dropped hub to have been read, even one that is gone.

**Open.** `stops/restored_short_backup_waits_for_a_dead_hub` is expected to fail.
