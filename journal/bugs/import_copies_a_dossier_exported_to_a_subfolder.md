# An import copies a dossier that was exported to a subfolder

**Found by** an independent test of the clients. It is open.

**How it shows.** One dossier is exported to a folder, and another to a folder inside it. Importing the first saves all the second's documents there, with no warning.

**Cause.** Only the outer folder's record is searched for other dossiers.

**Test.** The story `access/import_copies_a_dossier_exported_to_a_subfolder`.
