# A reused file name overwrites a renamed document

**Found by** an independent test of the clients.

**How it shows.** Ann imports `draft.md`, renames its document and deletes the file. A later, unrelated `draft.md` replaces that document's text, and nothing says so.

**Cause.** The folder's record still ties the name to the document, although an import has seen that the file was gone.

**Fix.** The record notes that a file was gone. If its document has been renamed or deleted too, the next file of that name makes a new one. Forgetting the basis outright would have doubled a file that was only lent out. An import also names any renamed document that it changes.

**Cost.** A file that comes back changed, after an import without it and a renaming, makes a second document, and says so.

**Test.** `a_new_file_under_a_deleted_ones_name_spares_its_renamed_document`. The story `lost/reused_file_name_overwrites_a_renamed_document`.
