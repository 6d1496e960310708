# A removal that had fallen went on barring everyone

**How it showed.** `tideline-audit run 10` broke *synced*. An admin heard that a mole had removed every colleague, and then lost her log, with a charter and a vote that nobody else had applied.
She fetched everything else again, and the mole's removals fell. She still said that "a removal that kept them out is missing", barred them all, and kept 48 edits from them until she accepted the loss.

**A wrong guess.** Her `sync` had given a caveat, which the promise allows, so the check seemed too strict. But no removal was missing.

**Cause.** While any permission operation is lost, a bar stays even if its removal is back, since what is lost may be the vote that made it hold. A lost operation that is held as a notice counted as lost.
Her reading had three held, as many as she lacked, so that those were the lost ones is inferred. Five people and seven commands then showed the same state.

**Fix.** A notice comes with all the permission operations before it. So once there is word of every lost tip, no vote is lacking, and a member whose removals are all here is not barred.

**Test.** `proofs::a_removal_that_has_fallen_bars_nobody_once_there_is_word_of_all_that_was_lost`, which also holds that the bar stays without that word.
