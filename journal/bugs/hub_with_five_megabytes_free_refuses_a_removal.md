# A hub with 5 MB free refuses a removal

**Who found it.** An independent test of the fixes to access.

**How it showed.** A colleague visited that hub, heard nothing, and served the person who had been removed. The admin was told of the refusal.

**Cause.** The 6 MiB that are kept for expiry are kept from removals too.

**Not fixed.** A reserve of 4.5 MiB for urgent posts let this removal in, and was taken out again. The largest parcel is itself 4.5 MiB, expiry needs more room than that, and anyone can mark a post urgent.
