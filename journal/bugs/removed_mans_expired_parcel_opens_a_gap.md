# A removed man's expired parcel opened a gap

**Found by** an independent test of the fixes.

**How it showed.** Mal synced once after his removal. After a quiet month Ann was told that she might lack work, though no member had left any. That failed her backups and `revoke --everywhere`.

**Cause.** The hub's marks of who lost what expired with the parcel keys, and the whole mailbox's mark was then given.

**Fix.** Each mailbox remembers the posters of its last lost parcels (`last_lost.rs`), and a visit names those who are finally removed.

**Cost.** Eight bytes in each request for each of those. Only four posters are remembered, so late parcels from five outsiders still open a gap.

**Test.** The story of this name.
