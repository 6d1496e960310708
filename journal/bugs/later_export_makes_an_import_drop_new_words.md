# A later export made an import drop new words

**How it showed.** Ann wrote words in her file that a later export had held, and that had since been deleted or excluded. The import said that nothing needed changing.

**Who found it.** An independent test of files and folders.

**Cause.** The file was taken to have begun as that export, which cannot be told from writing the words afresh.

**Fix.** The import asks, unless the dossier still shows all that the export added.

**Cost.** A file that did come from that export needs `--keep-later`.

**Test.** The story `lost/later_export_makes_an_import_drop_new_words`.
