# A copy withheld its work for its own removal, which had fallen

**Found** by the simulator, with charters, at seed 3624. Bare packs from colleagues had changed that seed's course; the code at fault is older.

**Cause.** Bob's disk lost a charter that nobody else had, and later a removal of Bob himself. The removal came back, and fell, since he had removed its author. While any permission operation is missing, a revocation that does not
stand may lack only a vote, so the copy went on sending nothing new.

**Fix.** Nothing can be kept from a laptop's own user, so his own removal is not waited for once its revocations are held. Bars on anyone else are unchanged. The test is `nor_for_ones_own_removal_that_has_come_back_and_fallen`.
