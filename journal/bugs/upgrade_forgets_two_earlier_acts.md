# An upgraded home forgot two earlier acts

**How it showed.** Stranded work that 0.2.0 had restored, and that was then edited, was restored again. And half a copy that 0.2.0 had accepted backs up as whole.

**Who found it.** An independent test of the operator's tools.

**Cause.** Both facts are in records that 0.2.0 never wrote.

**Fix.** A document of the expected name that was made with just the stranded text counts as its copy, whatever it says now. A copy now [records that it has been whole](../slips.md#half-a-copy-from-020), and one that an earlier version left listening fails its backups until it has synced. Half a copy that had also ended its listening is caught only if it stops within a large change, or once a sync shows the rest.

**Cost.** None.

**Test.** `damage::a_colleagues_stranded_work_is_named_and_is_restored_once_though_the_record_is_lost`, and `backups::half_a_copy_that_an_earlier_release_accepted_fails_its_backups`.
