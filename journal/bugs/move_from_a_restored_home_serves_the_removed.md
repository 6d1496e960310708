# A move from a restored home served the removed

**How it showed.** An independent test of the operator's tools, in `access/move_from_a_restored_home_serves_the_removed`. The new dossier served someone whose removal the backup lacked.

**Cause.** A move did not ask whether the old dossier must still listen, and the new one never has to.

**Fix.** Such a move leaves a record, and the new dossier sends nothing until the old has listened. A removal that then comes has missed the move, and bars its subject. It does not wait if `--only` named its people. To refuse the move was tried first, and stopped honest moves from a copied home.

**Cost.** Nobody can join meanwhile, and no bundle of it can be written.

**Test.** `moving_hindered::a_move_from_a_restored_home_waits_until_the_old_dossier_has_listened`.
