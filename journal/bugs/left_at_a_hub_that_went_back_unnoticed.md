# Work was said to be left at a hub that had gone back to an old disk

**How it showed.** In an attack on "left at the hub". Ann's copy was damaged, she left an edit, and the hub was restored from a backup. After her next visit she was told that all was left, and Ben could not collect it.

**Cause.** A hub notices that it has gone back when a visitor's cursor is beyond its history. But a cursor is set back for a damaged copy, a new member's parcels or a full disk, while coverage still rests on what lies beyond it.

**Fix.** Each request also names the furthest that the laptop has been shown, and the hub must know that too.

**Cost.** About ten bytes in each request and in the mailbox's record. The request's format changed.

**Test.** `damaged::a_laptop_that_is_reading_again_notices_that_the_hub_has_gone_back_to_an_old_disk`, which failed before.

The same attack found nothing in 60 random stories on real programs, with two hubs, wipes, restores, expiry and damage. Nor does a copy that cannot apply all its blocks
post without end: eight running peers in that state each made at most one request in 50 s, and `a_laptop_that_cannot_apply_all_its_blocks_comes_to_rest` tries 96 cases.

**Attack.** A second engineer read how the furthest cursor is kept across a restart of the hub and an older record, and found nothing. A thousand seeds of `tideline-lab sim --mail` pass.
