# The backups of a reader with a full disk pass for whole

**How it showed.** An always-on reader turned work away for want of room. Its nightly bundle, written to another disk, claimed the whole history and passed `verify`, though `status` said that work was waiting. Nothing was killed.

**Who found it.** An independent test of the operator's tools.

**Cause.** A bundle's extent takes no account of work that waits at a hub. Work that a direct sync refused is remembered only in a record, and a full disk does not take that either.

**Fix.** None yet.

**Test.** The story `wrong/backups_of_a_full_reader_pass_for_whole`.
