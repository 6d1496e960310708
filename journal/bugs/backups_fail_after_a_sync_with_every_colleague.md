# Backups failed after a sync with every colleague

**Found by** an independent test of the fixes.

**How it showed.** A parcel expired unread. The archive then synced directly with all its colleagues, and its backups still failed.

**Cause.** Only an answer at the hub could end a gap.

**Fix.** A colleague who is connected and in sync has answered. A session does not say whether they have a gap too, so it takes all of them.

**Cost.** None.

**Test.** The story of this name.
