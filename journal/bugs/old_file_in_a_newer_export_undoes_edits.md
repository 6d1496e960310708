# An old file in a newer export undid the edits between them

**How it showed.** Ann copied a file of Monday's export over Tuesday's and imported it. Ben's figure was undone, unmarked.

**Who found it.** A check of exported folders.

**Cause.** A file does not say which export it is from, so what it lacked read as her changes back.

**Fix.** The home [remembers its exports](../stale-files.md). A file that reads like an earlier text is refused until its user says `--keep-later` or `--undo-later`.

**Cost.** One more command for whoever really means to take back the latest edit. An export writes a small record in the home, and an import writes it twice.

**Test.** `stale_files.rs`.
