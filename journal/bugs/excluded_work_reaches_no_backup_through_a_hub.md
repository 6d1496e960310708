# Excluded work reaches no colleague or backup through a hub (open)

**Found by** an independent test of sync, hubs and disk damage.

**How it showed.** Dee is removed, and hands Ann a report of 600 kB, which is far within her allowance. Ann meets the archive only at a hub, and never leaves the report there.
The archive's bundle says that it holds the whole history with the excluded text, and passes `verify`. Once Ann's disk dies, only Dee has the report.
It holds if the report has 300 kB.

**Cause.** In `tideline-mailbox/src/posting.rs`, `add_packs_beyond` leaves out another's excluded work beyond `OPTIONAL_SIZE`, and nothing counts that as lacking.

**Fix.** Open.

**Test.** The story `lost/excluded_work_reaches_no_backup_through_a_hub`, which is expected to fail.
