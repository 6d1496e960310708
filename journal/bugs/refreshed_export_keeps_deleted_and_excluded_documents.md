# A refreshed export kept deleted and excluded documents, unmentioned

**Found by** an independent test of the clients.

**How it showed.** The folder went to outside counsel with files that the dossier no longer had.

**Cause.** They were recorded as left over, and nobody was told.

**Fix.** Every export names each such file, in JSON too. It deletes none.

**Cost.** None.

**Test.** The story of this name.
