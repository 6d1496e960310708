# A backup passed for whole across a gap at the hub

**How it showed.** `status` said "may lack work", while the backup said "the whole history" and passed.

**Who found it.** An independent test of the operator's tools.

**Cause.** A bundle's extent never asked the mailboxes.

**Fix.** Both now read [one account of what a copy lacks](../lacks.md).

**Cost.** Backups fail until the gap is answered or given up.

**Test.** The story `wrong/backup_passes_for_whole_across_a_gap_at_the_hub`.
