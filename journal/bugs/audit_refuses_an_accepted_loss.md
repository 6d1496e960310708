# The audit refused the edit that `accept-loss` signs

**How it showed.** A full run of CI failed in `every_promise_is_kept_through_faults_and_attacks_with_a_hub`, which said that an author "never asked for" an edit. It came 0.2 s after her `accept-loss`.

**Cause.** The checker's. That command had come to sign that a lost change of permissions is given up, and the checker could not work out what such an edit does.

**Fix.** `why` gives that edit's encoding, as it does for the notes that a peer signs unasked, and the checker believes it only if it hashes to the id. It passes only after its author's `accept-loss`, once for each lost operation,
and only for one that is not in its past and is not on record as an edit or as someone else's. The other edits that a peer signs by itself were looked through. Notes of lines and imports cannot arise before the errands, and stewards act only in thefts.

**Cost.** None.

**Test.** `an_admin_may_give_up_only_a_lost_act_of_her_own_and_once_and_when_she_accepts_a_loss` tells six lies. `lost_removal_that_another_admin_repeats_fails_every_backup` checks the bytes that a real peer gives.
