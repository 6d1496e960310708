# A restored home that reads a bundle serves the removed

**How it showed.** A home was restored from before it joined a dossier, which then came back from the nightly bundle. It sent new text at once to someone whose removal it had forgotten, though its other dossier said that the home was a copy.

**Who found it.** An independent test of the operator's tools.

**Cause.** A first copy listens only if its key has signed something in that dossier, or came by `recover`. Whether the home itself is a copy is not asked.

**Fix.** None yet.

**Test.** The story `access/restored_home_that_reads_a_bundle_serves_the_removed`.
