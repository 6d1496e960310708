# A restored trustee's vote undid a final removal

**How it showed.** `access/restored_trustee_undoes_final_removal`: he had forgotten his vote, and voted for a charter that omitted it.

**Cause.** Nothing noticed that a home was restored, and OPERATING.md called that safe.

**Fix.** A home [knows when it is a copy](restored_home_serves_the_removed.md). Its votes then wait until it has synced with every other trustee who is not finally removed. So do those of a key that is back with an empty disk, and of a copy that has accepted the loss of permission operations. `--despite-restore` overrides that.

**Cost.** Trustees who meet only through hubs or bundles need the override, since neither shows that what it brought is recent. The second endorsement does not wait.

**Test.** `restored::a_restored_trustee_votes_only_once_he_has_synced_with_every_other_trustee`, and `a_trustee_who_is_back_with_an_empty_disk_waits_for_the_others_too`. Seen to fail on the earlier program.

**Attack.** A second engineer checked the older test `trustees_are_alerted_to_a_motion_that_a_restored_backup_lost`. It had come to look for the alerts only after two more syncs, and again looks before them. Nothing new was tried against the wait itself.
