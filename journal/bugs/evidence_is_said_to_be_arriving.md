# Exact evidence was said to be still arriving

**Found** by an independent test of evidence. A stranger who read in a file that verified as exact was told that "its text may be old or missing". Nothing said how to read it, or that exhibits are left out.

**Cause.** Any incomplete copy was taken for a first copy on its way.

**Fix.** The home records that an outsider made the copy from part of a history, and each screen says that while the copy is unchanged. The dialog says what is left out, and how to read the file.

**Cost.** One small record.

**Test.** `named_versions::evidence_that_an_outsider_has_read_is_not_said_to_be_arriving`.
