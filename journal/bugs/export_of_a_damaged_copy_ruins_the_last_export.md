# The export of a damaged copy ruined the last export

**How it showed.** After one bad block, `export --force` replaced the only other copy of a story with its first word.

**Who found it.** An independent test of backups, keys and services.

**Cause.** It never asked whether the copy was sound.

**Fix.** A damaged, half received or restored copy overwrites a file only if it holds all of the version that the folder's record names. A new folder is always allowed.

**Cost.** Such a nightly export fails until the copy is mended, its loss is accepted, or it is given a new folder.

**Test.** The story `lost/export_of_a_damaged_copy_ruins_the_last_export`, and `a_damaged_or_restored_copy_overwrites_only_an_export_whose_work_it_holds`.
