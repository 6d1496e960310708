# Set-aside work lets a restored home ruin the last export

**Found by** an independent test of the operator's tools.

**How it shows.** Dee was once removed while she wrote 4 MB, which Ann's laptop has set aside. She is let back in and writes a paragraph, which Ann exports. Ann's home is restored from the day before. Her `export --force` exits 0 and overwrites Dee's paragraph. The control's excluded report is short.

**Cause.** sync set_aside/manifest.rs, `may_hold`, is true of any missing operation in a log that has a part set aside, even one beyond that part's end. cli commands/folders/export.rs, `lacks_last_export`, takes that for held.

**Fix.** The work that is set aside is read, and asked for each such operation. Comparing with the end of the part would have been cheaper, but is wrong about a fork.

**Cost.** A second or two, for an export over one whose version may have some of that work.

**Test.** The story `lost/set_aside_work_lets_a_restored_home_ruin_the_last_export`.
