# A backup passes for whole across a gap at the hub

**How it showed.** Work expired at a hub before a laptop collected it. `status` said that the copy may lack work, yet its bundle claimed the whole history and passed `verify`.

**Who found it.** An independent test of the operator's tools.

**Cause.** A bundle's extent takes no account of a gap in a mailbox.

**Fix.** None yet.

**Test.** The story `wrong/backup_passes_for_whole_across_a_gap_at_the_hub`.
