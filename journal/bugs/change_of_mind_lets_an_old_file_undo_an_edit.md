# A change of mind lets an old file undo an edit

**Found by** an independent test of the clients.

**How it shows.** Ann imports a change and then its reversal, and exports afresh. She saves the file that she still has open, and its import deletes a colleague's word, with no warning.

**Cause.** A text that its user once went on to edit is never suspected of being old. After a reversal, the last import has such a text too.

**Fix.** An earlier text is above suspicion only if the user changed it in a file afterwards, and not merely before.

**Cost.** One more question, where the file is byte for byte an old one.

**Test.** `a_change_of_mind_does_not_make_an_older_file_pass_for_a_new_one`. The story `lost/change_of_mind_lets_an_old_file_undo_an_edit`.
