# 452 kB of parcels took a laptop to 1.2 GB

**How it showed.** `a_removed_members_parcels_do_not_exhaust_a_laptops_memory`.

**Cause.** Every body in a page was unpacked and kept.

**Fix.** A reply is unpacked only up to 8 MiB of work on each thread. Other packs wait until their turn, and are unpacked only if they are needed.

**Cost.** Those packs' signatures are checked on the dossier's thread.

**Test.** That test, in `testing/lab/tests/hub_abuse.rs`. It failed before.

**Attack.** A second engineer read the fix and ran its test again, and tried nothing new.
