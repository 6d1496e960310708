# A removed man's expired parcel opens a gap

**How it showed.** Ann removes Mal, and she and Ben read all that is at the hub. Mal then syncs once. After a quiet month Ann is told that she may lack work, though no
member has left any. Until Ben answers, that now also fails each `revoke --everywhere`.
An independent test of the fixes found it.

**Cause.** In tideline-hub mailbox/listing.rs and losses.rs, the marks of who lost what expire with the parcel keys, and the whole mailbox's mark is then given.

**Not fixed.** The story is `wrong/removed_mans_expired_parcel_opens_a_gap`.
