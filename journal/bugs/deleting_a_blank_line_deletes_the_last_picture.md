# Deleting a blank line deleted the last picture

**How it showed.** Delete on the blank line above a last picture with no caption removed the picture, and left the line.

**Who found it.** An independent test of the editor.

**Cause.** A picture is the style of a line, and went with the line feed before it. So it also went on typing over the line above, and on joining its line to a neighbour.

**Fix.** One filter, `keeping-pictures.ts`, keeps a picture through every such edit.

**Cost.** Delete at the end of the words above a picture does nothing.

**Test.** The cases of Delete, Backspace and the clause above in `kept-pictures.test.ts`.
