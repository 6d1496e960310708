# Backups of a removed admin's reader went stale in silence

**How it showed.** The reader's grant fell with its granter. It was told so, and its backups passed for ever.

**Who found it.** An independent test of the operator's tools.

**Cause.** The extent `stopped` needed a standing, and a grant that falls leaves none.

**Fix.** It is enough that the ledger names a key which has no role.

**Cost.** None.

**Test.** The story `wrong/backups_of_a_removed_admins_reader_go_stale_in_silence`, and `backups::the_backups_of_a_reader_fail_once_its_grant_has_fallen_with_its_granter`.
