# Word of a removal parts laptops (open)

**Found** by an independent test of 0.4.0. Word of Bob's removal reached Cy without the long report that it follows. Gus, whom Bob had invited meanwhile, is then sent nothing, though his edits count.

**Cause.** Serving goes by notices, and text by the graph. A revocation links everyone's latest edits, so it cannot be applied without them.

**Not fixed.** The likely cure is a revocation that links only permissions and the work that it keeps. That changes the honest links, and what a removed person can be proved of her past. It has not been tried. Letting word change a verdict would let laptops with the same operations differ.

**Test.** The story `stops/word_of_a_removal_parts_laptops_for_good` is expected to fail.
