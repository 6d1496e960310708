# One unreadable sector put a whole dossier out of reach

**How it showed.** `lost/bad_sector_locks_whole_dossier`: nothing in it could be read or synced, unsynced work included.

**Cause.** A failed read ended both loading and salvage.

**Fix.** A failed read leads to salvage, which then reads sector by sector, with zeroes for those that fail (`log/image.rs`). If
none can be read, or more than 256 cannot, the fault may pass, so the log is refused and left alone. The old file is kept as
`*.unread`, and each load tries it again until the loss is mended or accepted.

**Cost.** Each load meanwhile touches the bad sector once more.

**Test.** `failing_disk::a_bad_sector_costs_only_its_block_and_only_until_it_can_be_read_again` and
`a_log_of_which_little_or_nothing_can_be_read_is_left_alone`. Only the story was seen to fail without the fix.

**Attack.** A second engineer read the code and ran [the failed reads](one_unreadable_log_stops_the_home.md), and tried no other pattern of bad sectors.
