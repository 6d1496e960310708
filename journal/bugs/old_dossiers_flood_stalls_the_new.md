# A hostile admin of the old dossier could hold up saves in the new (open in part)

**How it showed.** Mal, whom the move left out, signed 60,000 grants in the old dossier, and then made a hundred documents a second there. A save in the new one went from 12 ms to 1.3 s in twelve seconds, and was still rising. Opening it took 1 s, where it had taken 0.1.

**Cause.** Each change in the old dossier queued a job ahead of the user's, which takes time in proportion to the old one's permissions. And the new dossier loads the old before it opens.

**Fix.** Later word replaces any that is still queued, so a save waits for at most two such jobs. Played again, no save took over 130 ms.

**Open.** Opening still waits for the old dossier, and each job still copies its ledger. No fix was built. A likely one lets the user type at once, and withholds until the old one has answered; but the records of a bar must go ahead of that typing.

**Cost.** None.

**Test.** In the node's `moved`, `many_changes_in_the_old_dossier_queue_one_job_ahead_of_a_save_in_the_new`, which fails without the fix. `a_moved_dossier_opens_without_waiting_for_an_old_one_that_has_not_changed` is expected to fail.

**Attack.** Nobody but its author has tried to break this fix.
