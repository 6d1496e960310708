# One flipped bit forgot a notice

**How it showed.** `access/flipped_bit_forgets_notice`: the peer sent new text to someone whom it knew to be removed.

**Cause.** Notices were kept once, a damaged record read as none, and the inventory listed only applied removals.

**Fix.** They are kept twice, and a load takes both. The inventory lists each removed person with the revocations that stood, notices included, so losing both records, or getting older ones back, bars that person and is damage until the removal comes again. If the inventory cannot say either, nobody is sent anything until the loss is accepted.

**Cost.** Each change of notices syncs two records, and the inventory is written then rather than when the removal is applied. The inventory is longer; one of format 3 is still read.

**Test.** `hostile::kept_notices`, whose first three tests spoil one record, both, and the inventory too. Seen to fail on the earlier program.

**Attack.** A second engineer deleted the whole folder of records. That went unnoticed, so a notice was forgotten and the peer sent at once. An empty file beside the log now says that it had an anchor, and without one it counts as [restored](restored_home_serves_the_removed.md): `restored::a_home_that_has_lost_all_its_records_listens_before_it_sends`. If the removed person is then the first to be heard, they are still served.
