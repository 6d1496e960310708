# A restored home ruins the last export once it has synced

**How it showed.** Unsynced work survived a dead disk only in the nightly export. The home was restored from an older copy and visited its hub. The next `export --force` overwrote that work without a word.

**Who found it.** An independent test of the operator's tools.

**Cause.** The folder's version is compared with the copy only while the copy is doubtful, and a restored one stops being so once it has heard a hub or its colleagues. They cannot vouch for work that never left the dead disk.

**Fix.** None yet.

**Fix.** Every export checks that its copy holds the folder's recorded version, but for excluded work that is set aside. Doubt about the copy matters only if that record is damaged or unfinished.

**Cost.** A laptop that is behind a colleague's export must sync before it overwrites that, or use a new folder.

**Test.** `a_sound_copy_spares_an_export_until_it_has_that_work`. The story `lost/restored_home_ruins_the_last_export_once_it_has_synced`.
