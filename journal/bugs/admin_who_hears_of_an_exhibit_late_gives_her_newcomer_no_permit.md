# An admin who hears of an exhibit late gives her newcomer no permit (open)

**Found by** an independent tester of the core, by reading the code and then on real peers.

**How it showed.** Ben left the dossier's first exhibit at the hub. Ann let Nina in while offline, and then ran her peer, which collected Ben's edit and left Nina's copy. Nina was told that no sound copy was waiting, and to wait for Ben.

**Cause.** `tell_lockers_soon` (`tideline-node/src/exhibits/hubs/errands.rs`) notes a call only if the dossier has exhibits at the moment of the grant. Nothing notes one when an exhibit arrives later. The newcomer's want goes only to holders, and not to those who could give a permit.

**Open.** It is not fixed.

**Test.** The story `stops/admin_who_hears_of_an_exhibit_late_gives_her_newcomer_no_permit` is expected to fail.
