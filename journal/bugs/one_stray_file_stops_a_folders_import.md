# One stray file kept a folder out

**How it showed.** Word's `~$` file or a broken link failed the import, and a named pipe hung it.

**Who found it.** An independent test of folders and Word files.

**Cause.** Whatever ended in `.md` was read.

**Fix.** Those are left out, each by name.

**Cost.** None.

**Test.** `odd_names_are_mended_and_strays_are_left_out` in `plain_folders.rs`.
