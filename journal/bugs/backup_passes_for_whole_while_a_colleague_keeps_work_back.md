# A backup passed for whole while a colleague kept work back

**Found by** an independent test of the operator's tools.

**How it showed.** Ann's restored home sent nothing, and she went on writing. The reader's `sync` with her failed and its `status` said that work was to come, yet its backup passed for whole.

**Cause.** sync `session/report.rs` took what a peer had named to be unreceived only until the catch-up was over. A restored or damaged copy ends one without sending.

**Fix.** If the catch-up found such a copy, what it named stays awaited, also after a restart.

**Cost.** Colleagues' backups fail for as long as such a copy keeps work back.

**Test.** The story `wrong/backup_passes_for_whole_while_a_colleague_keeps_work_back`, which failed before.
