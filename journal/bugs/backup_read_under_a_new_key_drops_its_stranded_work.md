# A backup that was read under a new key dropped its stranded work

**Found by** an independent test of disks and backups.

**How it showed.** `bundle read` said that nothing was new, and the work could not be restored.

**Cause.** A complete copy kept only stranded packs that its own key had carried.

**Fix.** That filter is gone.

**Cost.** Whoever reads a colleague's bundle keeps the stranded work in it, and carries that in their own.

**Test.** The story `lost/backup_read_under_a_new_key_drops_its_stranded_work`. It failed before.
