# An export's hint overwrote work in a file that it never named

**Found by** an independent test of the clients.

**How it showed.** The error named a file that was merely out of date, and advised `--force`, which wiped out work in another.

**Cause.** It stopped at the first file that differed from its document, and did not use the hashes in `.tideline-version`.

**Fix.** A file that is as it was last exported or imported is refreshed with no `--force`, so that need not be a habit. The refusal names every other.

**Cost.** A plain `export` now replaces outdated files of its own, where it refused.

**Test.** The story of this name, and `an_export_refreshes_the_files_that_it_wrote_and_names_every_one_that_was_edited`.
