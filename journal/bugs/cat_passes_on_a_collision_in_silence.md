# `cat` passed on a collision in silence

**Found by** an independent test of the clients.

**How it showed.** It printed "500900 pounds", which nobody wrote, with no note.

**Cause.** Only `export` and `import` asked for the collisions.

**Fix.** `cat` asks for those of its document. Unless the dossier has been surveyed already, only that document is read for them.

**Cost.** One survey of the document for each `cat`. Not measured.

**Test.** `testing/stories/run wrong/cat_passes_on_a_collision_in_silence`
