# Word of a removal parts laptops (open)

**Found** by an independent test of 0.4.0. Word of Bob's removal reached Cy without the long report that it follows. Gus, whom Bob had invited meanwhile, is then sent nothing, though his edits count.

**Cause.** Serving goes by notices, and text by the graph. A revocation links everyone's latest edits, so it cannot be applied without them.

**Not fixed.** A revocation that leaves out colleagues' long work [was tried](../thin-revocations.md). It cures this story and none of five like it, and denies the removed part of their past. Letting word change a verdict would let laptops with the same operations differ.

**Test.** The story `stops/word_of_a_removal_parts_laptops_for_good` is expected to fail.
