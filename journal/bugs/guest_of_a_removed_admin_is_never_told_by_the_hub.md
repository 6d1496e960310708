# A removed admin's guest was never told by the hub

**Found by** an independent test of hubs.

**How it showed.** Bob invited Eve while he was being removed. She stayed an editor on her own laptop, and each `sync` said that her work was left.

**Cause.** Someone whose grant never passed has no standing, and only those with one were left word.

**Fix.** Up to 64 such guests, whose parcels have been passed over, are left what a session would send them.

**Cost.** One parcel for each. Their own work is still not collected, since a removed admin can make any number of them.

**Test.** The story of this name.
