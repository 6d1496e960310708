# An interrupted import, run again, doubled a clause

**Found by** an independent test of the clients.

**How it showed.** An import was stopped after it was saved. The same import again brought its new line twice.

**Cause.** What it had signed was recorded only afterwards. The repeat sought each change in the text, and missed one that was signed as several insertions.

**Fix.** The names of the edits are recorded with a hash of each file as it was sent, after signing and before saving (`repeats.rs`). If those edits are in the history, the same file begins where they left it. The record is read under the lock for planning, so two such imports at once are also one. The search by text stays, for copies of a folder on other laptops.

**Cost.** One more synced record for each import that changes anything, on the dossier's thread. The record of round trips gains an optional field.

**Test.** The story of this name.
