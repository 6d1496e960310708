# A removal that missed a move by the earlier version bars nobody (open)

**How it showed.** With `27b17ac`, Ann moved a dossier, Bob's removal of Dee missed that, and all followed. After the upgrade the old dossier's `status` named the removal, but Dee read Ann's new text in the new one.
Once Ann had run `follow` again, Dee was barred.

**Cause.** [The fix](removal_that_missed_a_move_does_not_hold.md) needs the new dossier to name its origin, or a record that the user followed. That version wrote neither.

**What was considered.** The old dossier's pointer could make the tie. That was not built, since any admin can point at any dossier. A founder who had been removed from one dossier, and was still an admin
of another, could point the second at the first and bar its members. A safe fix might make the tie only once, as the home is upgraded.

**Test.** `moving_origin::a_removal_holds_though_it_missed_a_move_that_the_earlier_version_made`, which is expected to fail.
