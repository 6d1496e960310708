# A backup of half an import passes for whole

**How it showed.** Only a part of a large import came through a hub. `status` and `export` said that the document was cut short. The bundle claimed the whole history, and passed `verify` with no warning.

**Who found it.** An independent test of the operator's tools.

**Cause.** Neither a bundle's extent nor `verify` looks for an unfinished change.

**Fix.** None yet.

**Test.** The story `wrong/backup_of_half_an_import_passes_for_whole`.
