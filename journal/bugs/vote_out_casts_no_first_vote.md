# The first `vote-out` cast no vote

**How it showed.** `access/vote_out_casts_no_first_vote`: two of three trustees voted someone out, and the third alone brought her back.

**Cause.** If the subject could not contest, the first trustee signed only a revocation.

**Fix.** `vote-out` always votes, and says how many votes are missing until the removal is carried.

**Cost.** One more operation.

**Test.** `consent::a_quorum_who_each_vote_someone_out_have_carried_it`.

**Attack.** A second engineer read the fix and found no fault, but tried nothing new.
