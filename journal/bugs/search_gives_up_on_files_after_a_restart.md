# Search gave up on files after a restart

**How it showed.** Sound files "could not be read" until the page was reloaded.

**Who found it.** An independent test of the editor.

**Cause.** A failure of the peer was remembered as a fact about the file.

**Fix.** Such a file is tried again at the next search, and when the peer returns.

**Test.** The story `wrong/search_gives_up_on_files_after_a_restart`.
