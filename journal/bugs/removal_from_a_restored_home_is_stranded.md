# A removal from a restored home was stranded

**Found by** the audit's storms, repeated after one had failed in CI.

**How it showed.** An admin's home was restored. She typed, removed someone while one colleague was in reach, and lost her disk. The subject stayed cut off, and a member.

**Cause.** A home that is listening sends notices, and no edits. The removal linked hers.

**Fix.** They go in [an envelope](../envelopes.md) that only a second member can open.

**Cost.** What a removal follows can reach a second member by way of the first, before the home has heard that second one itself.

**Test.** `lost_disk::nobody_is_stranded_by_a_removal_from_a_restored_home_that_still_listens`, and those before and after it.
