# An upgrade forgot that a copy lacked work

**Found by** an independent test of the upgrade, which swept the stories of 0.4.0 with the real old program.

**How it showed.** A copy of 0.4.0 had missed a parcel, so its backups failed. After the upgrade they passed for whole.

**Cause.** The record of a loss had gained a flag, which was read whatever the record's version. The old record did not decode, and was taken for none.

**Fix.** The flag is read only from the latest version. The reader of a version that was never released is gone.

**Cost.** None.

**Test.** `last_release::a_home_of_format_8_that_has_missed_a_parcel_still_makes_no_whole_backup`, on a home that 0.4.0 made.
