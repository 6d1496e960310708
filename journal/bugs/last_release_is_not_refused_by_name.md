# Builds that could not read every operation passed for this version

**How it showed.** A tester who followed the operator's guide on real peers found it. Once an upgraded admin had approved an old link, a colleague on `2d1dc830` got none of her later work. Both were told that all was well,
or to try again, and the older program called her home damaged.

**Cause.** The setting that records a link's hubs was added with no change of version.

**Fix.** The protocol is `tideline/6`, and homes and bundles are version 5. Nothing else changes: homes of formats 3 and 4 are upgraded by renaming one file, bundles of both are read, and ids, signatures, tickets and parcels are as they were.

**Cost.** Every laptop and hub must be upgraded together, and an upgraded home cannot go back.

**Test.** `so_is_a_peer_that_may_not_know_every_kind_of_setting` and `a_home_and_a_bundle_of_version_4_are_read_but_no_longer_written`. By hand, the programs of `2d1dc830`, `5d596bdb` and `f388a7ea`
refused this one's homes and were refused by name as peers and hubs, and their homes, bundles and hub's parcels were all read after the upgrade.

**A tester's attack.** It held for 27b17ac, 5d596bdb, f388a7ea, 2d1dc830 and the build before these fixes, in one upgrade each with eight laptops and a hub. Sealed and killed homes, the hub's folder, waiting parcels and requests, unused links, tickets, bundles and exhibits all worked, the digests agreed, and the removed person got nothing. The old program of 27b17ac says only that the upgraded hub does not answer, and its bundle brought no exhibit, since version 3 has none. The original script was not rerun, since its set-up now stops at the refusal.
