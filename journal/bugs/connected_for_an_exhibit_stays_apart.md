# Two colleagues who were connected for an exhibit exchanged no edits

**Found by** a reviewer of [an earlier fix](connected_for_one_dossier_apart_in_another.md).

**How it showed.** Ann had four partners and fetched 5 MB from Ben at 50 kB/s. Her edit had not reached him in 15 s.

**Cause.** Two things keep a connection open, a dossier's own stream and an exhibit's. Only the first made it carry the dossiers that its ends share.

**Fix.** Both do (`tideline-node/src/network/incidental.rs`). Any other connection is closed within seconds.

**Cost.** A fetch that lasts over two seconds opens a stream for each shared dossier. Those of closed dossiers are parked.

**Test.** `stops/connected_for_an_exhibit_stays_apart`.
