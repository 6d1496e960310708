# An old deletion took work that was saved after a restore

**Found by** an independent test of backups on real peers.

**How it showed.** Ann typed a sentence again on a restored home. At the next sync it vanished under Ben's deletion of its first typing. A new document with the name of a deleted one was filed among the deleted.

**Cause.** An edit's id and salt followed from its author, links and content alone, so the new edit was the forgotten one.

**Fix.** Salts take in random bytes, and the first edit after opening a dossier, or after a minute's pause, always has one. See [the decision](../new-acts.md).

**Cost.** 19 bytes each time. Words that are typed again after a restore now show twice if nobody had deleted them.

**Test.** Those of `new_acts.rs`. The simulator fails if anyone signs an operation twice.
