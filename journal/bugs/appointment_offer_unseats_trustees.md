# The vote that was offered for an appointment could unseat the other trustees

**How it showed.** In an attack on [backing an appointment by a charter](removed_trustees_vote_in_vain.md). Three trustees were editors, and no admin was left. Ann moved to appoint Dee, and Ben wrote a charter that upheld that and named him sole trustee.
Cat's alert offered it as her vote for Dee. Only its preview said what else it did.

**Cause.** A charter was offered if it added no trustee. Nothing asked whom it left out, or what it did to the quorum.

**Fix.** It must also keep every trustee who is a member, and need no fewer votes than leaving out the others does (`acts/appointments.rs`). Otherwise the vote for the grant itself is offered.

**Cost.** A trustee who has voted to dismiss a sitting trustee can back an appointment only by such a charter. If the others need her vote, they must vote for that as a change of trustees.

**Test.** `removed_trustees::a_charter_that_unseats_other_trustees_is_not_offered_as_the_vote_for_an_appointment`, which was seen to fail.

**A tester's attack.** It broke. A charter that raises the quorum to all is offered as the vote (3 of 3). One that leaves a trustee out is not.
