# A backup claimed the whole history while work was awaited

**How it showed.** A reader got a removal, and the sync broke off before the report that preceded it. Its backup said "the whole history", and passed.

**Who found it.** An independent test of backups, keys and services.

**Cause.** Nothing remembered that a colleague had shown work which never came.

**Fix.** The bundle is labelled `behind`, and `verify` fails, while a member's notice awaits its past. That alone did not cure the story, since a removal need not link its author's backlog. So a catch-up that ends early also records the tips that it lacked. They lapse when they come by any route, when a catch-up with that colleague finishes, or when either the colleague or the author is removed.

**Cost.** Backups fail until then. [A killed peer](backup_passes_for_whole_after_a_killed_sync.md) and [a full disk](backups_of_a_full_reader_pass_for_whole.md) needed further fixes.

**Test.** The story `wrong/backup_claims_the_whole_history_while_work_is_awaited`.
