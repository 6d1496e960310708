# A notice that could not be held at once was never tried again

**How it showed.** Admitted in `journal/hostile-reviews.md`, where it was read and not run.

**Cause.** A notice over its pace waited for the next frame of notices. And the newest frame comes first, so notices by an admin whose grant lay in an older frame were dropped as junk, and told again only on the next stream.

**Fix.** Notices that were over their pace are tried every three seconds. A stream remembers whose notices it dropped, and if one of them turns out to be live it begins an epoch, whose catch-up tells them afresh.

**Cost.** One more comparison of tips in that case.

**Test.** `sync lane::a_removal_that_was_over_its_pace…` and `a_removal_by_an_admin_whose_grant_lies_over_a_frame_back…`. Both failed without the fix.

**Attack.** A second engineer read the code, and ran only its tests. Three ways to lose a waiting notice were followed up. A sender can crowd its own notice out of the 64 remembered authors, but could as well withhold it.
A stream that ends, or that is emptied for holding most of 40 MiB, is told again in its next epoch. A mailbox keeps no notice that is over its pace, but the packs that name it then fail and are asked for again.
