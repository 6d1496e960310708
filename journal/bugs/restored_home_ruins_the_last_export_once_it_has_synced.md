# A restored home ruins the last export once it has synced

**How it showed.** Unsynced work survived a dead disk only in the nightly export. The home was restored from an older copy and visited its hub. The next `export --force` overwrote that work without a word.

**Who found it.** An independent test of the operator's tools.

**Cause.** The folder's version is compared with the copy only while the copy is doubtful, and a restored one stops being so once it has heard a hub or its colleagues. They cannot vouch for work that never left the dead disk.

**Fix.** None yet.

**Test.** The story `lost/restored_home_ruins_the_last_export_once_it_has_synced`.
