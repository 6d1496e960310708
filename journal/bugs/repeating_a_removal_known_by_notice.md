# Repeating a removal of which only word had come sent its subject what had been written since

**How it showed.** An engineer who attacked [the fix for a repeated removal](second_removal_shows_the_text.md) let Ann have only the notice of Eve's removal. Bob let Eve back in while he was offline. Ann wrote, and repeated the removal. Eve was sent that text.

**Cause.** Nobody links a revocation that they know only by notice, so Ann seemed to have taken Eve for a member.

**Fix.** Whoever closes a seat may have known of any revocation that the seat was given in spite of. The seat earns text only if its holder was a member in the closer's past even so (`access/repeated.rs`).

**Cost.** Nothing signed says whether the closer had that notice. So someone whose removal merely crossed a demotion, or a removal and readmission, is sent only the past that the revocations share, and may be only warned of the last. The audit's check *told* uses the narrower bound.

**Test.** `repeated_removals::repeating_a_removal_that_is_known_by_notice_earns_nothing_by_an_unseen_readmission`.

**A tester's attack.** A tester had a removal cross a demotion, with no notice involved. No leak was seen, but the stated cost comes in plain use: the person's `status` goes on calling her an editor, with a warning, even after a second removal.
