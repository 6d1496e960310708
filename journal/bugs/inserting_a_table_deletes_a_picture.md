# Inserting a table deletes a picture

**Found by** an independent test of the clients.

**How it showed.** Insert, Picture and then Insert, Table deletes the picture, with no notice.

**Cause.** web/src/editor/tables.ts `insertTable` takes over any empty line, also a picture's or a footnote's.

**Fix.** A table takes a line's place only if that is no picture or footnote (`isVacant`). Deleting the first row resets a style only if no other line is left.

**Test.** The story `lost/inserting_a_table_deletes_a_picture`, which failed before.
