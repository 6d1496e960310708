# A home that was restored in place served a man whom a move had barred

**Found by** an independent test of the operator's tools.

**How it showed.** Ben heard of a removal that had missed a move, and barred its subject in the new dossier. He copied an earlier backup over his home. Only the old dossier noticed, and the new one sent the man new text.

**Cause.** A backup that is put back in place is known only if the anchor has been renewed since. That was done for a dossier's own permissions, and not for a bar that it inherits.

**Fix.** An inherited bar renews it too (node `origin.rs`).

**Cost.** A dossier with such a bar renews its anchor each time that it is loaded, which is a few small durable writes.

**Test.** The story `access/home_restored_in_place_serves_a_man_barred_by_a_move`, which failed before.
