# A copied home could not export with `--force`

**Who found it.** An independent test of backups.

**How it showed.** A home that was copied to a new laptop refused for good to overwrite the folder that it had first imported.

**Cause.** A folder with no record of the dossier was taken for an export with work that the copy lacks.

**Fix.** Only a real export is protected. One whose record is damaged or unfinished still is.

**Cost.** `--force` overwrites a plain folder from a restored copy, as it does from any other.

**Test.** The story `stops/moved_home_cannot_export_with_force`.
