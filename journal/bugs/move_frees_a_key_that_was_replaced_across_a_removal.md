# A move frees a key that was replaced across a removal

**How it showed.** Ben replaces Mal's key and moves the dossier, while Ann, who is offline, removes Mal and is told that it is final. When they meet, the old dossier
says that nothing new is sent to Mal. The new one has no alert, and Ann's own laptop gives him what she writes there.
An independent test of the fixes found it.

**Cause.** In tideline-core dossier/missed_removals.rs, only the removed key is looked for, and it was not carried. The old dossier's own bars are not inherited.

**Not fixed.** The story is `access/move_frees_a_key_that_was_replaced_across_a_removal`.
