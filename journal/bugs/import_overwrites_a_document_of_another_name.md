# A file replaced a document of another name

**How it showed.** In a plain folder, `2024_fees.md` replaced the document "2024\fees", and `lease.md` the document "lease.md".

**Who found it.** An independent test of folders and Word files.

**Cause.** Files were matched by the names that `export` would give, though the folder was no export.

**Fix.** A file with no record reaches only the document of exactly its name. And `export` never alters a name into another document's.

**Cost.** A document that is called "lease.md" is now reached from a plain folder only by `lease.md.md`.

**Test.** `a_file_replaces_only_the_document_of_exactly_its_name` in `plain_folders.rs`.
