# Kept typing went into the clause from which its own had been copied

**How it showed.** In an attack on [the earlier fix](kept_typing_lands_in_a_like_sentence.md). A clause was copied, the first was changed, and 950 was typed over 400 in the second. A restored home had only the first, as it was, and the 950 was saved there.

**Cause.** Only an exact twin of a sentence counted as a reason for doubt.

**Fix.** Typing is also stranded if another sentence began or ended with the same half of its words (`text/passages.ts`).

**Cost.** More is stranded needlessly, where a home is restored or a page closes in the middle of a large change.

**Test.** Two more cases in "typing is placed only", in `web/tests/stranded.test.ts`. The first was seen to fail before the fix.

**Attack.** Another engineer [rewrote the whole of the first clause](kept_typing_lands_in_a_rewritten_clause.md), which then still passed for the second.
