# One wrong bit let a short backup pass

**Found by** an independent test of disks and backups.

**How it showed.** An archive forgot that a parcel had expired unread, and its backups passed for whole.

**Cause.** Only the mailbox's record said what was missed, and that was a cache.

**Fix.** While a mailbox shows that anything is lacking, it is kept as a fact, `open-account`. So is `awaited`, but for syncs that are under way. If no copy of either can be read, the dossier waits for its colleagues to answer, as one does that was restored from a short backup.

**Cost.** Four syncs for each visit that changes such a mailbox, and for each sync that breaks off with work to come.

**Test.** The story `wrong/one_wrong_bit_lets_a_short_backup_pass`. It failed before.
