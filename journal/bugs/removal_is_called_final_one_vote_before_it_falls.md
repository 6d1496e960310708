# A removal was called final one vote before it fell

**Found** by an independent test of 0.4.0. Ann contested her removal by Pat. His removal was shown as final, and one trustee's vote then made him an admin again.

**Cause.** `may_lapse` asked only whether some admin outranks the remover.

**Fix.** It also asks the rule what would follow if a motion that has some votes got the rest.

**Cost.** Up to ten more decisions of the ledger for a list of people, and only while such motions wait.

**Test.** The story `wrong/removal_is_called_final_one_vote_before_it_falls`.
