# An export wrote a folder that import refused

**How it showed.** One untouched document that began with "%PDF-" kept every change out.

**Who found it.** An independent test of folders and Word files.

**Cause.** Files were decoded before the unchanged ones were dropped.

**Fix.** Only changed files are decoded, and [in the light of what was exported](import_reads_its_own_export_as_utf16.md).

**Cost.** None.

**Test.** `a_document_that_looks_like_another_kind_of_file_makes_the_round_trip` in `plain_folders.rs`.
