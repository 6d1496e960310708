# Word export puts a comment into a footnote

**Found by** an independent test of the clients.

**How it showed.** A comment on the last paragraph, selected by a triple click, is exported inside the first footnote. LibreOffice shows it there, and not on its clause.

**Cause.** web/src/export/docx-comments.ts ends a comment that takes in a line's ending on the next line, which is in another part of the file.

**Fix.** A comment ends in the part of the file in which it starts.

**Test.** The story `wrong/word_export_puts_a_comment_into_a_footnote`, which failed before.
