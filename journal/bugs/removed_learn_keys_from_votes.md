# The removed learned later members' keys from votes

**How it showed.** It was admitted in the threat model. `the_vote_that_confirms_a_removal_does_not_tell_who_was_let_in_since` showed it.

**Cause.** A removed person is shown the votes that decide their standing, and a notice can be checked only with the permission operations in its past. A vote linked all that its author had seen.

**Fix.** The rule reads little of a vote's past: its motion, the charters, its author's seats, and the other votes on that motion. So a vote on a removal, or a charter that upholds one, links only
those and no edits, whenever the usual links would name someone else (`dossier/discreet_votes.rs`). If its author's own last operation would, it forks their log.

**Cost.** Such a fork takes 1 MiB of its author's daily quota. `revoke --since` a vote or a charter now goes by the order of arrival, as it does for an edit.

**What remains.** A second revocation of the same person names whoever was let in before it. It is not thinned, since the rule reads all of a revocation's past. Nor can a vote leave out the
past of its author's own later seat, or of a later charter. A removed trustee is still shown the past of a motion that would restore her, or a founder could not be voted out, but her
puppets [no longer are](puppet_reads_past_its_makers_removal.md). None of this shows any text but that motion's.

**Test.** The one above, and `nor_do_the_charter_and_the_votes_that_put_a_trustee_out`. `a_second_revocation_does_not_tell_who_was_let_in_since_the_first` shows what remains, and is expected to fail.

**Attack.** A second engineer went through each clause of the rule that reads a vote's past, and each use of the branches of a log of permissions. This was by reading only. No verdict changes, nothing takes a fork for a second vote or a restored home,
a later revocation keeps both branches, and the past that is shown only shrinks. A vote now links no edits, so it can arrive before edits that were written earlier, and `revoke --since` that vote then excludes those, as its preview shows.
