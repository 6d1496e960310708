# Keeping later edits lost a space

**How it showed.** `import --keep-later` kept a colleague's latest passage, but not the space that he had typed before it.

**Who found it.** The test suite.

**Cause.** Where the space was a run of its own it had no letters to weigh, so the file was taken to have begun after it and deleted it.

**Fix.** A run that the file lacks whole goes with the same author's passage that follows it.

**Cost.** None.

**Test.** `a_file_that_a_colleague_exported_in_the_midst_of_typing_is_refused` in `stale_files.rs`.
