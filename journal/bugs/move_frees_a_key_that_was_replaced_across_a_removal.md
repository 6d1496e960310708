# A move frees a key that was replaced across a removal

**How it showed.** Ben replaces Mal's key and moves the dossier, while Ann, who is offline, removes Mal and is told that it is final. When they meet, the old dossier
says that nothing new is sent to Mal. The new one has no alert, and Ann's own laptop gives him what she writes there.
An independent test of the fixes found it.

**Cause.** In tideline-core dossier/missed_removals.rs, only the removed key is looked for, and it was not carried. The old dossier's own bars are not inherited.

**Fix.** Whether a removal follows a replacement is now worked out from permission operations alone (`dossier/replaced_keys.rs`), so a transcript is asked just as the dossier was.
The new key, and whoever only it let in, have a missed removal. A key that was replaced between two moves shares the fate of the one that it replaced, and not that of the admin who did it.

**Cost.** Each of those keys is waived singly. A demotion that crossed the replacement raises only an alert, like any demotion that misses a move.

**Test.** `replaced_keys::a_move_frees_neither_a_key_that_was_replaced_across_a_removal_nor_its_guest`, and the story `access/move_frees_a_key_that_was_replaced_across_a_removal`, which failed before.
