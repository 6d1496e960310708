# Work beyond a day's quota was left at the hub, and never collected

**Found by** an independent test of the core.

**How it showed.** Dee imported 60 MB, corrected a figure, and was told that her work was left. Ann took what fitted the quota. Two days later the rest was
still at the hub, and no visit collected it. It came only if Dee returned.

**Cause.** `take_pack` in `tideline-mailbox/src/collecting.rs` treated a quota's decline as a spoilt parcel, and read on. Only a want of space made a laptop go back.

**Fix.** The mailbox's record keeps the first such parcel. Six hours later a visit goes back to it, if the work is still lacking, and a closed dossier is opened for that.

**Cost.** All that builds on the parcel is fetched again each time, so a member who fills her 256 MiB at a hub can have a colleague fetch that four times a day. That is why
the pause is not the quota's own, which would fit one more pack in minutes.

**Test.** The story `wrong/work_beyond_a_days_quota_is_never_collected`.
