# A hostile admin of the old dossier could hold up saves in the new (open in part)

**How it showed.** Mal, whom the move left out, signed 60,000 grants in the old dossier, and then made a hundred documents a second there. A save in the new one went from 12 ms to 1.3 s in twelve seconds, and was still rising. Opening it took 1 s, where it had taken 0.1.

**Cause.** Each change in the old dossier queued a job ahead of the user's, which takes time in proportion to the old one's permissions. And the new dossier loads the old before it opens.

**Fix.** Later word replaces any that is still queued, so a save waits for at most two such jobs. Played again, no save took over 130 ms.

The new dossier also opens without the old, if nothing that bears on a bar has changed in either since the old one last barred nobody. Each summary keeps a digest of that, its *footing*.
The commands that read, and the editor as it opens, ask for a status without the alerts about moves. Behind 57,000 grants, `edit` went from 1.3 s to 0.07, in one run of debug programs.

**Open.** It still waits after a crash, when the old one has no summary; while someone is barred; at its first change of permissions or records since it opened; and for its alerts, which quote the old one, and so for `status` and `bundle write`. Each job still copies the old ledger.

**A failed attempt** at the crash is on the branch `attempt/open-before-the-old-dossier-answers`. The new dossier opened at once, had the old one load meanwhile, and sent nobody anything until that answered.
But only the old log can say whether a removal came last, and a save was then signed ahead of the record of the bar. A colleague could get that edit without the record, and pass it to the person removed.
`after_a_crash_the_record_of_a_bar_still_goes_ahead_of_the_next_edit` fails with the attempt, and passes without it. So the first save must wait in any case, and only reading could gain.
A footing that outlives a crash was not built: it would have to be withdrawn durably before every write that may hold a removal, and one path that forgot would lift a bar.

**Cost.** A summary hashes the ids of its permission operations, and a moved dossier writes one small record when a footing changes.

**Test.** In the node's `moved`, `many_changes_in_the_old_dossier_queue_one_job_ahead_of_a_save_in_the_new` and `a_moved_dossier_opens_without_waiting_for_an_old_one_that_has_not_changed`, which fail without the fixes,
and `a_removal_that_came_as_the_peer_was_shutting_down_is_heeded_at_the_next_opening`. `moving_hindered::the_new_dossier_is_read_and_written_without_loading_the_old` plays the commands. `nor_does_it_wait_after_a_crash` is expected to fail.

**Attack.** A reader who alone knew of a removal was killed, had the record of footings or a summary damaged or put back, and had the old log deleted, or zeroed with its size and time unchanged; some of that also two moves on. He served the removed person in none.
One case did, and is fixed: [the old log put back together with its summary](stale_footing_lifts_a_bar.md).
