# The removed learn later members' keys from votes (open)

**How it showed.** It was admitted in the threat model. `the_vote_that_confirms_a_removal_does_not_tell_who_was_let_in_since` shows it, and is expected to fail.

**Cause.** A removed person is shown the votes that decide their standing, and a notice can be checked only with the permission operations in its past.

**Fix.** None yet. A removed trustee is still shown the past of a motion that would restore her, or a founder could not be voted out, but her
puppets [no longer are](puppet_reads_past_its_makers_removal.md). A vote could name only its motion and the charter, but its `prev` still leads to the voter's own
grants, and to leave that out would fork the voter's log at each vote. That was not tried.

**Cost.** None.

**Test.** The one above.

**Attack.** A second engineer looked for a cure, and built none. Withholding the vote gains nothing: he need only contest, and must then be shown why that fails. A vote with no `prev` would hide the voter's later grants, but not those in the past of the charter or of her seat, and a vote is cast under the charter in its past.
