# A plain grant took `--drop` in silence

**How it showed.** A review of the known issues, in `wrong/plain_grant_takes_a_vote_that_it_does_not_cast`.

**Cause.** Only a grant that is also a vote read `--drop` and `--uphold`.

**Fix.** Any other grant refuses them.

**Cost.** A script that passed them must stop.

**Test.** `consent::a_grant_that_casts_no_vote_refuses_to_name_a_motion`.
