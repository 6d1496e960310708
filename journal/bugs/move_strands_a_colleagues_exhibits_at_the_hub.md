# A move strands a colleague's exhibits at the hub (open)

**Found by** an independent tester of the core, by reading the code and then on real peers.

**How it showed.** Ben left a deed at the hub. Ann moved the dossier without having opened it, and everyone followed. Cat's `fetch` said that the holder had been asked to leave it. It never came, however often all three visited the hub, and Ben's `sync` said nothing of it. It could still be fetched under the old dossier's id.

**Cause.** The mover signs each attaching afresh. So `files_of` (`tideline-node/src/exhibits/hubs/tending.rs`) takes no file for Ben's own, and `leave_wants` (`collecting.rs`) asks only the mover and known holders, of whom laptops that meet only at a hub know none. A locker and its tags go by the dossier's id, and a fetch does not try the old one's.

**Open.** It is not fixed.

**Test.** The story `stops/move_strands_a_colleagues_exhibits_at_the_hub` is expected to fail.
