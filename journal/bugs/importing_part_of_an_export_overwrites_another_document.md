# Importing a folder inside an export replaced a document outside it

**How it showed.** Ann imported only `Smith` of an export. Its `notes.md` replaced the document "notes", and not "Smith/notes".

**Who found it.** An independent test of folders and Word files.

**Cause.** The record was looked for only in the folder that was named.

**Fix.** It is looked for in the folders above too. If the folder was copied elsewhere, a file that reads more like "Smith/notes" than like "notes" is refused.

**Cost.** A new folder inside an export gives its documents its own name as a prefix, and the command says so.

**Test.** `a_folder_within_an_export_reaches_only_its_own_documents` in `plain_folders.rs`.
