# A dossier was left with no admin for good

**How it showed.** `lost/dossier_left_with_no_admin`: two admins each stepped down while apart, and nobody could invite or remove anyone again.

**Cause.** No command wrote a grant for the trustees to vote on.

**Fix.** With no admin, everyone is alerted. A trustee may then sign a grant of that role, with her vote, and the others are offered the vote.

A trustee who is removed is told of the leading appointment and its votes when he syncs (`access/awaited_votes.rs`), and can vote if it follows no text that he may not read. Otherwise the alert tells him to ask for a bundle, and does not offer him a rival appointment. No fix is possible there: a vote has its motion in its past, and the appointment must follow its subject's removal, with all the text behind that.

**Cost.** He learns of the permission operations in the appointment's past.

**Test.** `dead_ends::the_trustees_appoint_an_admin_when_all_have_stepped_down`, `a_removed_trustee_hears_of_an_appointment_by_syncing` and its neighbour, and `removed_trustees::` in the tests of the sync crate.

**Attack.** A second engineer found that the appointment did not travel by a sync, as its author had said, and made it do so. Nobody else has tried that part.
