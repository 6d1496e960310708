# Pasting a title as a caption deleted the picture

**How it showed.** A heading's words were pasted into an empty caption. The line became a heading, with no picture.

**Who found it.** An independent test of the editor.

**Cause.** The first pasted paragraph brought its style to the start of any line.

**Fix.** A picture counts as standing before its caption, so the paste joins the caption, or takes a line of its own if it is an item, a row or a picture.

**Cost.** None.

**Test.** "pasting a title as a caption" in `kept-pictures.test.ts`.
