# An emptied file erased its document, and bare carriage returns joined its lines

**How it showed.** An exported file of no bytes, as a failed save leaves, deleted all of its document's text. One that was saved with carriage returns alone made the document one line.

**Who found it.** Importing 23 ways of saving one file.

**Cause.** Both passed for edits.

**Fix.** The empty file is refused by name until its user confirms it. Bare carriage returns are line endings like any others.

**Cost.** Erasing a document by emptying its exported file needs `--undo-later FILE`.

**Tests.** `carriage_returns_in_place_of_line_feeds_are_no_change` and the one after it in `plain_folders.rs`.
