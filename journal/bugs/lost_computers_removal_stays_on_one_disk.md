# A lost computer's removal stays on one disk

**Found by** an independent tester of the core, by reading the code and then on real peers.

**How it showed.** Dee, an admin with no peer running, reported her second computer lost. The command visited the hub, and its whole answer was that the key "is out of 1 dossier for good". The removal was not at the hub. Ben synced afterwards, and the thief collected his new text there.

**Cause.** `revoke_wherever_admin` (`tideline/src/people/steward.rs`) visits the hubs only before it signs. `lose_device` then tells only admins and offices, and only while the key has a foothold. `LostDevice` has nothing like the warning of `revoke`, that a removal is only on this computer.

**Fix.** After signing, the command syncs with colleagues and hubs again. If none took the removal, its answer says for that dossier that it is only on this computer.

**Cost.** A second round of syncs in each dossier where it signs. The API's `LostFrom` has a `caveat`.

**Test.** The story `access/lost_computers_removal_stays_on_one_disk`. It failed before.
