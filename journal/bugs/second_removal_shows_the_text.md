# Repeating a removal sent its subject what had been written since the first

**How it showed.** A tester of the core found it among random errands. Ann removed Eve. Bob let her back in while he was offline. Ann wrote, and repeated the removal without having heard from him. Eve was then finally removed on every laptop, and Ann's sent her that text.

**Cause.** What the removed may read is worked out seat by seat. The repetition alone closed the seat that Bob gave, so all of its past was sent.

**Fix.** A seat earns text only if one of the revocations that bound it has an open seat of that person in its past, so that its author took them for a member (`access/repeated.rs`).
We did not change the repetition's links instead, since its author's own seat, or a charter, may have the text in its past.

**Cost.** Someone who is removed in this way and lacks the repetition's past is only warned of it, and cannot apply it. The audit's check *told* uses the narrower bound.

**Test.** `fallen::a_repeated_removal_that_crosses_a_readmission_widens_nothing` and the one after it, which failed before the fix. A third is the control.

**A tester's attack.** The original script holds on c6a3ab44, but the fix was broken in two ways, 3 of 3 each. When the repeater knew the first removal only by notice, the crossing readmission still earned the new text. When a disk had lost the first removal, a colleague's repetition made the damaged laptop send all that was written under the bar.
