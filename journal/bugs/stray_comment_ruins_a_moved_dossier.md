# A comment that ended in another document ruined a moved dossier

**How it showed.** In the story `lost/stray_comment_ruins_a_moved_dossier` and the test `stray_comments`, a move succeeded, and the new dossier was damaged at its next load.

**Cause.** The copy took the comment's end from the other document, and so named a character that did not exist. Signing accepted that, but no block can say it.

**Fix.** A comment's end is read as lying in its own document. `Author::edit` refuses any reference to something that is not in the graph. A new dossier's blocks are loaded once in memory before they are written.

**Cost.** Each edit that is signed is encoded once more, and a move loads its copy once.

**Test.** `stray_comments::a_comment_that_ends_in_another_document_does_not_ruin_a_move`, which was seen to fail, and `moving::nothing_can_be_signed_that_refers_to_a_character_which_does_not_exist`.

**Attack.** A second engineer read the fix and its test, and tried nothing more.
