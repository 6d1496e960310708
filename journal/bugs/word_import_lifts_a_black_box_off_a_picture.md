# A Word import lifted a black box off a picture

**How it showed.** A box that was grouped with a picture was dropped, with no notice, and what it covered was shown.

**Who found it.** An independent test of folders and Word files.

**Cause.** A drawing's pictures were taken, whatever lay on them.

**Fix.** A picture is left out and reported unless the file shows it to be in full view (`docx-covers.ts`). That weighs its group, whatever floats on its page, shaded text in front of it, and the edges of a fixed line, a text box or the page.
A notice alone would have left the pixels in the dossier for good. Painting the box on needs Word's layout, and a box that is a line out hides nothing.

**Cost.** A picture on the same page as any shape that is set in front of the text is left out, even if the two do not touch.

**Test.** `picture-conversion.test.ts`. Word itself was not at hand.
