# A removal was still forgotten with three other kinds of vote

**How it showed.** In an attack on [an earlier fix](lost_vote_forgets_a_removal.md). Cat and Eve had removed each other, and Bob knew only as notices the votes by which Cat won. His disk spoilt both records of notices,
he was given Eve's half of the duel, and Eve read what he wrote. That happened if the vote was the endorsement of a senior who was no trustee, or if Eve was a trustee, whose removal is contestable with the votes or without.

**Cause.** Votes were named only for a revocation that was carried, and only if they changed the person's standing. By reading, those of removed trustees were never named, since they count without standing.

**Fix.** The inventory and the mark name the latest essential votes whenever a revocation of someone who is removed is endorsed or carried by notices, unless what is applied already makes the removal final.
A mark now bars someone whose removal is held but contestable (`lost_notices.rs`).

**Cost.** As for the earlier fix, in more cases.

**Test.** `kept_notices::so_is_the_endorsement_of_a_senior_who_is_no_trustee` and `so_are_votes_that_carry_a_trustees_removal_and_leave_it_contestable`, which were seen to fail.
`so_are_the_votes_of_trustees_who_are_out` was run only with the fix, and the change to the mark has no test of its own.

**A tester's attack.** It held in 6 of 6. A senior's confirmation, a trustee's vote or a charter came to a full disk; the peer was killed, both records of notices were deleted or spoilt, and the other half of the duel was read. It said that it was damaged, and Eve got nothing.
