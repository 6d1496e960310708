# The nightly backup of a damaged copy succeeded

**How it showed.** After one bad block, `bundle write && verify` exited 0 with one document of nine.

**Who found it.** An independent test of backups, keys and services.

**Cause.** The bundle said that it was a part, but nothing acted on that.

**Fix.** A bundle's extent is taken in the same job as its contents, and gives the words, the JSON and the status of `verify` (`Extent::remedy`). `bundle write` still succeeds, because removed people and damaged copies deliver work by bundle. Evidence is a part on purpose, and passes.

**Cost.** Checking such a file on purpose takes `--allow-part`.

**Test.** The story `lost/nightly_backup_of_a_damaged_copy_succeeds`, and `a_bundle_that_omits_stranded_edits_says_so_and_completes_no_copy`.
