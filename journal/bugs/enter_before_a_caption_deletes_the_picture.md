# Enter before a caption deleted the picture

**How it showed.** Enter at the start of a caption left the caption as plain text, with no picture.

**Who found it.** An independent test of the editor.

**Cause.** `newParagraph` let only a heading keep its style when it was pushed down.

**Fix.** A picture is pushed down too. The keys for headings and lists, which also replaced its style, now refuse in a caption.

**Cost.** None.

**Test.** "Enter before a caption" and "the key for a heading in a caption" in `kept-pictures.test.ts`.
