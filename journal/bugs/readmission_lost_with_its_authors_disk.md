# A readmission is stranded when its author's disk is lost (open)

**How it showed.** In one of CI's storms, an admin endorsed a removal and gave its subject her role again. Within a second his disk and the remover's were both put back to older copies.
Everyone kept the two notices, and nobody had their operations. She was served as a member, her edits did not count, and every member's alert said so.

**Cause.** A grant to someone who was ever revoked goes ahead as a notice. Only removals and votes are [sent with their operations](removal_lost_with_its_authors_disk.md), and a grant of the admin's role links all of its author's work.
Why the vote was stranded too has not been traced.

**Tried.** Nothing yet.

**Test.** `nobody_is_stranded_by_a_lost_readmission` in the sync crate's `lost_disk.rs`, which is expected to fail.
