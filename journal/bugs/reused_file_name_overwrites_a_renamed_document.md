# A reused file name overwrites a renamed document

**Found by** an independent test of the clients. It is open.

**How it shows.** Ann imports `draft.md`, renames its document and deletes the file. A later, unrelated `draft.md` replaces that document's text, and nothing says so.

**Cause.** The folder's record still ties the name to the document, although an import has seen that the file was gone.

**Test.** The story `lost/reused_file_name_overwrites_a_renamed_document`.
