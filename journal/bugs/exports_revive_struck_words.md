# An export as plain text revived a struck "not", and dropped the numbers of clauses

**How it showed.** In an attack on exporting. Nothing was said of either. Two tables that only a footnote's text parted became one in Word and Markdown, and item (391) got letters in Word.

**Cause.** Plain text is the characters alone. The other two were cases that nobody had met.

**Fix.** The editor, `tideline export` and `cat` say what plain text leaves out, and where (`export/omissions.ts`, `DocumentText`). The tables stay apart, and the item has digits.

**Cost.** `export` and `cat` read the formatting of each formatted document.

**Test.** The first two in `web/tests/shown.test.ts`, and the last two in `web/tests/foreign-conversion.test.ts`, which failed before the fix. LibreOffice 7.4 read the same words and numbers in 60 random exports.

**Attack.** Another engineer found that `cat` still said nothing. It now gives the same warning, and the second test, which failed for it, covers both commands.
