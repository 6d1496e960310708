# A spoilt block took an intact exhibit with it

**How it showed.** Sixteen spoilt bytes in an unsynced attaching left its file unreadable for good.

**Who found it.** It was a recorded cost of an earlier fix, and an independent test showed it on real programs.

**Cause.** That block held the only copy of the file's key.

**Fix.** Attaching also keeps the key and name in an encrypted record. A file that is here and that no edit names is offered by `excluded`, and listed again by `restore --all`.

**Cost.** One more durable write for each attaching. Files that an earlier version attached have no spare key.

**Test.** The story `lost/spoilt_block_takes_an_intact_exhibit`.
