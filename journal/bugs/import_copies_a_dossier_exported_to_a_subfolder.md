# An import copies a dossier that was exported to a subfolder

**Found by** an independent test of the clients.

**How it shows.** One dossier is exported to a folder, and another to a folder inside it. Importing the first saves all the second's documents there, with no warning.

**Cause.** Only the outer folder's record is searched for other dossiers.

**Fix.** `other_exports.rs` reads the records within and around the folder too. An inner export is left out by name, with its new files, and so are the files that an outer one wrote there.

**Cost.** A folder of exports can no longer be imported in one go, unless their records are deleted.

**Test.** `an_export_within_a_folder_is_left_out_with_its_new_files`. The story `access/import_copies_a_dossier_exported_to_a_subfolder`.
