# After a restore, a brand-new paragraph is marked, and choosing deletes it (fixed)

**How it showed.** Ben's excluded paragraph and Ann's were both added at a document's end. Ann restored his, and then wrote a third. In about half of the runs hers was marked as one that both had deleted.

**Cause.** A restoration signed a mark whenever a sentence and the hidden text beside it differed from what the restored author had seen, though a whole new sentence joins nothing. The mark was on the hidden original,
and hidden text at a document's end belongs to whichever sentence is the last.

**Fix.** No mark is signed for restored sentences that hold nothing else, and stand in place of nothing. Where restored words do join a sentence, the mark is on a letter of that sentence, so it cannot pass to another.

**Test.** `a_paragraph_that_is_restored_beside_a_new_one_marks_neither_nor_the_next`.
