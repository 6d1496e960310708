# A restart renumbered clauses and dropped marks

**Found by** an independent test of real peers on a dossier of real size.

**How it showed.** Past 30,000 operations, or once work was set aside, a restart made Ann's first clause a heading and hid a mark. Her digest differed from her colleagues' for good, and `verify` failed.

**Cause.** A load indexed only the *notable* operations, while new operations were all indexed. "Notable" borrowed the test of what *History* hides, and records of lines had been added to that.

**Fix.** The catalogue has its own list of every kind of edit, and one routine indexes the notable operations, whether they arrive or are loaded. An omission now fails any test.
Old snapshots and summaries are ignored, so a home heals as it is opened. The format is 7 and the protocol `tideline/8`, since earlier programs show such a history differently.

**Cost.** Each dossier's log is replayed once. What was typed, restored or moved from the wrong view stays as it was signed.

**Test.** `agreement::clauses_keep_their_numbers_after_a_restart`, [the check of every path](../one-history-one-document.md), and `last_release.rs`, which opens a home with such a snapshot.
