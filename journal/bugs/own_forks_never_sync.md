# 130 forks of one's own could never be synced

**How it showed.** `stops/own_forks_never_sync`: after four syncs, two days apart, the colleague had none of the work.

**Cause.** A fork costs its author 1 MiB of a quota of 128, and a pack is taken or declined whole. All 130 went in one pack.

**Fix.** A pack for a member or a mailbox ends before its seventeenth fork by its sender. Other people's forks cost a relay so little that a full pack of them fits.

**Cost.** More packs for someone with many forks.

**Test.** `sync quotas::more_forks_of_ones_own_than_a_quota_holds_go_over_two_days`. Only the story was seen to fail without the fix.

**Attack.** A second engineer put the 130 forks behind an appointment and a removal, since a removal's own pack is not cut in this way. The removal was heard at once, and the work went over two days
(`so_they_do_behind_a_removal_that_links_them_all`). A mailbox was only read, not tried.
