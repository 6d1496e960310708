# A full reader's backup passed for whole after a restart

**Found by** an independent test of the core.

**How it showed.** The reader's full disk turned a report away, and its backup rightly failed. After a restart the backup passed for whole, without the report.

**Cause.** What a copy awaits, from a colleague or at a hub, is saved in records that need room.

**Fix.** Each dossier keeps a small record in reserve, which is overwritten in place with the names of what could not be saved (node `awaited.rs`). Work that is turned away at a hub is named there too.
A name ends the wait by itself when its operation comes, by any route.

**Cost.** A file of one kilobyte for each dossier. A file system that never writes in place may refuse even that.

**Test.** The story `wrong/backup_of_a_full_reader_passes_for_whole_after_a_restart`, which failed before.
