# A restored home that reads a bundle serves the removed

**How it showed.** A home was restored from before it joined a dossier, which then came back from the nightly bundle. It sent new text at once to someone whose removal it had forgotten, though its other dossier said that the home was a copy.

**Who found it.** An independent test of the operator's tools.

**Cause.** A first copy listens only if its key has signed something in that dossier, or came by `recover`. Whether the home itself is a copy is not asked.

**Fix.** A home records which folder first held its records. In any other folder it is a copy, and each first copy that it takes listens, as a recovered key's does.

**Cost.** That lasts for good, so a dossier that such a home joins by a bundle waits for two members, a hub or its user's word. A backup that is older than this record, or that is put back
into the very same folder, is not noticed in this way.

**Test.** The story `access/restored_home_that_reads_a_bundle_serves_the_removed`, and `vouching::a_copied_home_that_joins_waits_for_nobody_if_its_user_chose_the_source`.
