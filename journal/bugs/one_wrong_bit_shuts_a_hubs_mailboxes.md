# One wrong bit shut a hub's mailboxes

**Found by** an independent test of the operator's tools.

**How it showed.** After a bit changed in byte 18 of the hub's file, every post was refused, across restarts.

**Cause.** That byte makes SQLite call the file read-only, which the hub took for a passing state of the disk.

**Fix.** The hub reads that byte before it opens the file, and throws away a file in which it is wrong.

**Cost.** None.

**Test.** The mailbox simulator's `rot.rs`, and the story of this name.
