# A trustee was told of a contest that he never made

**How it showed.** An independent test of stolen laptops, in `wrong/trustee_is_told_of_a_contest_that_he_never_made`. After a thief struck back, Ben read that his contest needed the thief's vote.

**Cause.** Ben had backed his revocation through a charter, and the alert counted direct votes.

**Fix.** It speaks of that charter, and counts its votes.

**Cost.** None.

**Test.** `stolen_keys::a_trustee_whom_a_thief_has_struck_back_at_is_told_whose_vote_his_proposal_needs`.
