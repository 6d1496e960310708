# A hub that had filled its disk never expired anything

**Found by** an independent test of the hubs.

**How it showed.** Parcels filled the disk before the configured size was reached. 31 days later none had expired, and every post was refused.

**Cause.** Removing rows needs room in SQLite's write-ahead log. None was kept, and everything was removed in one transaction.

**Fix.** A post is refused if it would leave less than 6 MiB free, which is more than the largest parcel. Expiry halves its step until one fits, and empties the log after each.

**Cost.** Those 6 MiB. A disk that something else has filled to the last byte, an earlier hub included, still needs a few megabytes made free once.

**Test.** The story of this name, which needs a small real disk.
