# A long kept paste hid all kept typing

**Found by** an independent test of the clients.

**How it showed.** After a paste of 30 kB with the peer stopped, a reload showed none of the browser's kept typing, then or later, and the page said "Saved".

**Cause.** `Database.use` committed every transaction at once. Chromium fetches a value of over 64 KiB apart, and ended the transaction first. The one read of all entries threw, and that passed for an empty store.

**Fix.** Only writes are committed early. Each entry is read by itself, so that a bad one hides no other. A failed read is told of on every page, and is tried again every three seconds.

**Cost.** One transaction for each entry on loading. What is stored has not changed, so entries that 0.4.0 could not read are now saved.

**Test.** The story of this name, and in `leftovers.test.ts` an entry as 0.4.0 wrote it, and a read that fails. The story was also played with the real 0.4.0 keeping the paste, and this program recovering it.
