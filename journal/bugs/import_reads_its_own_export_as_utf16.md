# An import read its own export as UTF-16

**How it showed.** A short document with a NUL came back as Chinese characters.

**Who found it.** An independent test of folders and Word files.

**Cause.** The encoding was guessed even for a file that `export` had written.

**Fix.** If the exported text would itself be misread, its file is taken as it is. Any other may have been saved as UTF-16 or Rich Text, and is still examined.

**Cost.** None.

**Test.** `a_document_that_looks_like_another_kind_of_file_makes_the_round_trip` in `plain_folders.rs`.
