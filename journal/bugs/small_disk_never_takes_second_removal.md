# A small disk never took a second removal

**How it showed.** `stops/small_disk_never_takes_second_removal`: with 400 MiB free, a peer took nothing more from an admin whose removal kept one more line of a flooder's.

**Cause.** Below 512 MiB, every further operation was declined of someone whose work was set aside, even if members' work built on it.

**Fix.** Work that a member needs is taken while there is room to set it aside again: four times its size and 24 MiB. Bounding it by the free space alone was tried first, and let a member pass off a second flood as needed, which `quotas::setting_a_former_editors_junk_aside_gives_it_no_second_half_of_a_small_disk` caught.

**Cost.** With less room than that, it still waits until room is made.

**Test.** `set_aside::a_small_disk_takes_a_second_removal_that_keeps_a_little_more_than_was_set_aside`. Only the story was seen to fail without the fix.

**Attack.** A second engineer reran the story. A third repeated the flood after each load, [which filled the disk](small_disk_is_filled_a_quarter_at_a_time.md).
