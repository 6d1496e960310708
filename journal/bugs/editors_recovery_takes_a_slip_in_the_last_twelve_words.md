# The editor's recovery takes a slip in the last twelve words (open)

**Found by** an independent test of the fixes to access, disks and backups.

**How it showed.** The welcome screen's request took a phrase with two words swapped. No new phrase was shown, and no reminder was set. The laptop made a complete backup, and the true paper opened neither that nor the home.

**Cause.** [The fix for `recover`](recover_takes_a_slip_in_the_last_twelve_words.md) is only in that command. `Recovery::carry_out` (`crates/tideline/src/backup/restoring.rs`) still seals for the typed words alone. By reading, `device link` with a recovery phrase does the same.

**Fix.** Typed words count as written down only if they have opened a backup. Otherwise the owner is asked to make a new phrase, and no backup is begun until she has.

**Cost.** One more step on a new laptop.

**Test.** The story `lost/editors_recovery_takes_a_slip_in_the_last_twelve_words` is expected to fail.
