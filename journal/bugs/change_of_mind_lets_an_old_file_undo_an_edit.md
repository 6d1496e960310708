# A change of mind lets an old file undo an edit

**Found by** an independent test of the clients. It is open.

**How it shows.** Ann imports a change and then its reversal, and exports afresh. She saves the file that she still has open, and its import deletes a colleague's word, with no warning.

**Cause.** A text that its user once went on to edit is never suspected of being old. After a reversal, the last import has such a text too.

**Test.** The story `lost/change_of_mind_lets_an_old_file_undo_an_edit`.
