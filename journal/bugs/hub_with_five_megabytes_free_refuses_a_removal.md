# A hub with five megabytes free refused a removal

**Found by** an independent test of restored homes and hubs.

**How it showed.** Other files had nearly filled a hub's disk. It refused a removal of a few hundred bytes, and a colleague went on serving its subject.

**Cause.** Every post had to leave the 6 MiB that are kept for expiry.

**Fix.** An urgent post of up to 256 KiB need leave only 4.7 MiB, which is what it takes to remove the largest parcel.

**Cost.** None. Below that, a removal is still refused, or the hub could never free itself.

**Test.** The story of this name.
