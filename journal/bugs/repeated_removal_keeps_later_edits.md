# Repeating a stranded removal kept what was written after it

**How it showed.** In the check of the promises, an admin was told that his removal of an editor was final, and lost his disk when only word of it had got out. Another admin took the step that the alert offers.
That kept 57 edits which the editor had signed after the first removal.

**Cause.** A revocation keeps all that counts, and a notice excludes nothing.

**Fix.** A notice has the digest of the last edits that it keeps. A removal of the same person looks for the edit with that digest, and keeps no more than it and the past of the first remover's appointment (`acts/keep.rs`).

**Cost.** The repetition excludes more, as its preview shows, and that can be restored. Planning it hashes up to 100,000 of the person's edits.

**What remains.** If that edit is not found, all is kept as before. That is right if it has yet to arrive, and wrong if the person has forked or has made over 100,000 edits since. A demotion is still repeated as before.

**Test.** `lost_disk::to_repeat_a_stranded_removal_keeps_no_edit_that_it_did_not`. The run that showed it now keeps every promise.
