# A footnote runs into the caption of a last picture

**Found by** an independent test of the clients.

**How it showed.** A document ends in a picture with no caption, and has a footnote. Backspace at the start of the footnote makes its words the picture's caption, with no notice. The reference is left with no note. Delete in the empty caption does the same. It holds if the picture has a caption.

**Cause.** web/src/editor/bounds.ts `besideNotes` lets the line feed go if the line before is empty, and keeping-pictures.ts then gives the joined line the picture's style.

**Fix.** Backspace and Delete do not join the words of a footnote to a picture above it. Delete in an empty caption took in the first row of a table in the same way, and no longer does.

**Cost.** None.

**Test.** The story `wrong/footnote_runs_into_the_caption_of_a_last_picture`, and the cases with a footnote or a table in `web/tests/kept-pictures.test.ts`, which failed before.
