# A removal on a damaged copy excluded old work

**How it showed.** `lost/removal_on_damaged_copy_excludes_old_work`: an admin's disk lost a year of Bob's work, she removed him, and it was excluded for everyone.

**Cause.** A revocation keeps what its author holds, and signing asked only whether the first copy was complete.

**Fix.** `permissions/risks.rs` checks each plan against what the copy lacks, at the preview and again in the job that signs. A revocation needs its subject's work and every permission operation, a grant needs the latter, and a vote needs everything. Removing a barred person again is allowed, since it is the remedy. `--despite-damage` overrides the refusal of a removal, and nothing else does.

**Cost.** A damaged copy cannot vote until it is mended or the loss is accepted. The editor has no override, and names the command line's.

**Test.** `soundness::a_removal_waits_for_its_subjects_lost_work_unless_the_admin_runs_that_risk`, and `a_damaged_copy_casts_no_vote_until_it_is_mended`. Seen to fail on the earlier program.

**Attack.** A second engineer tried grants, which had no test, with and without the override. They held: `soundness::a_damaged_copy_grants_a_role_only_if_it_has_every_change_of_permissions`. The editor showed a bare flag as its hint, and now says to use the command in a terminal.
