# `--everywhere` passed over a removal that could be contested

**Who found it.** An independent test of removals.

**How it showed.** A junior had removed Mal. Senior Ann removed him everywhere; he contested, and was an admin again.

**Cause.** Only dossiers in which he had a role were taken.

**Fix.** So is any in which his removal is not final.

**Cost.** None.

**Test.** The story `access/revoke_everywhere_skips_a_contestable_removal`.
