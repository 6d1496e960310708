# One flipped bit forgot a notice

**How it showed.** `access/flipped_bit_forgets_notice`: the peer sent new text to someone whom it knew to be removed.

**Cause.** Notices were kept once, a damaged record read as none, and the inventory listed only applied removals.

**Fix.** They are kept twice, and a load takes both. The inventory lists each removed person with the revocations that stood, notices included, so losing both records, or getting older ones back, bars that person and is damage until the removal comes again. If the inventory cannot say either, nobody is sent anything until the loss is accepted.

**Cost.** Each change of notices syncs two records, and the inventory is written then rather than when the removal is applied. The inventory is longer; one of format 3 is still read.

**Test.** `hostile::kept_notices`, whose first three tests spoil one record, both, and the inventory too. Seen to fail on the earlier program.
