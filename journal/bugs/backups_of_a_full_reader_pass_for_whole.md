# Backups of a reader with a full disk passed for whole

**How it showed.** It turned work away, and its backups to another disk passed every night.

**Who found it.** An independent test of the operator's tools.

**Cause.** The mailboxes were not asked, and what a direct sync had refused was kept only in a record, which the full disk did not take.

**Fix.** Both are in the [one account of what a copy lacks](../lacks.md), and are kept in memory.

**Cost.** A peer that is restarted on a disk with no room forgets them until its next sync.

**Test.** The story `wrong/backups_of_a_full_reader_pass_for_whole`.
