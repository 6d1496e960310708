# A dossier was left with no admin for good

**How it showed.** `lost/dossier_left_with_no_admin`: two admins each stepped down while apart, and nobody could invite or remove anyone again.

**Cause.** No command wrote a grant for the trustees to vote on.

**Fix.** With no admin, everyone is alerted. A trustee may then sign a grant of that role, with her vote, and the others are offered the vote.

One part is still open. A trustee who is removed is sent nothing new, so a sync does not bring him the appointment, and he must be given a bundle. Sending it would send its past, which holds text that he may not read. A grant with thinner links might do, and has not been tried.

**Cost.** None.

**Test.** `dead_ends::the_trustees_appoint_an_admin_when_all_have_stepped_down`. The open part is `dead_ends::a_removed_trustee_hears_of_an_appointment_by_syncing`, which is expected to fail.
