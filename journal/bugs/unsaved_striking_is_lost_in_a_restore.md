# An unsaved striking of "not" was lost under "Saved"

**How it showed.** In an attack on [kept typing](kept_typing_lands_in_a_twin_clause.md). A word was struck out while the peer was down, and the home was put back from a backup. The word was live again, and the page said "Saved".

**Cause.** What is carried over a restore or an exclusion is the sentences that were typed in. An edit that only formats had none.

**Fix.** A sentence that was restyled is carried like one that was typed in (`text/passages.ts`). It is saved where it is found again, and otherwise shown as unsaved.

**Cost.** The browser keeps the restyled sentences until they are saved. One that has no place is shown without its formatting, with a line which says that this was changed.

**Test.** "the striking of a word that waits to be saved", in `web/tests/stranded.test.ts`, which failed before the fix.

**Attack.** An engineer who had not written it restored a home under nine kinds of unsaved formatting in Chromium, each with and without a reload: striking, unstriking, numbering, a footnote, and striking mixed with typing, deleting, undoing and emoji. Each was saved in its place or shown as unsaved. Thousands at once [slowed each key](unsaved_restyling_slows_each_key.md).
