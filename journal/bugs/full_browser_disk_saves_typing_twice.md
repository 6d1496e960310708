# A full browser disk had typing saved twice

**How it showed.** "Pay 405" became "Pay 4055" when the window closed just as it was saved.

**Who found it.** A review of kept typing.

**Cause.** The kept copy could not be marked as sent, so the next page sent it again.

**Fix.** The page names that copy, and the peer records what became of it (`editor/outdated_copies.rs`).

**Cost.** Two more syncs of the disk, only while the browser's is full.

**Test.** "before the browser's disk filled up", in `web/tests/kept-typing.test.ts`.
