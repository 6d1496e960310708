# A colleague's deletion of a blank line takes a new picture

**Found by** an independent test of the clients.

**How it showed.** Ann puts a photograph on a blank line, which Ben deletes meanwhile. After a sync it is on neither laptop, and nothing is marked or excluded. So too if the blank line was his, and is excluded.

**Cause.** web/src/editor/pictures.ts `insertPicture` only styles the blank line's line feed, and no collision is found for a style whose character was deleted unseen.

**Fix.** A picture always gets a new line, unless the document is empty. Replacing the blank line's line feed was tried first, and the picture still went.

**Cost.** The blank line stays above it.

**Test.** The story `lost/colleagues_deletion_of_a_blank_line_takes_a_new_picture`, which failed before.
