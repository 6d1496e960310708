# Inserting a table deletes a picture

**Found by** an independent test of the clients.

**How it shows.** Insert, Picture and then Insert, Table deletes the picture, with no notice.

**Cause.** web/src/editor/tables.ts `insertTable` takes over any empty line, also a picture's or a footnote's.

**Open.** The story `lost/inserting_a_table_deletes_a_picture` shows it.
