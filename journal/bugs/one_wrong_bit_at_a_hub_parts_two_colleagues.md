# One wrong bit at a hub parted two colleagues

**Found by** an independent test of the operator's tools.

**How it showed.** A bit changed in the row that addressed Ann's parcel key to Ben. He was shown none of her parcels from then on, while both were told that all was well.

**Cause.** SQLite keeps no checksums, and the wraps of a known key were never looked at again.

**Fix.** A key's row already has a hash of its recipients. The hub compares the two at each post under that key, and for every key when it starts and each hour, with the indexes of its small tables. If they differ, the file is thrown away, and laptops leave their work again.

**Cost.** A hash of up to 300 keys for each post, and an hourly pass over the wraps. A parcel that was posted before the damage can stay hidden for up to an hour.

**Test.** The mailbox simulator's `rot.rs`, and the story of this name.
