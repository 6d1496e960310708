# Cut and paste dropped a last picture

**How it showed.** A letter ended in a picture with no caption. All was cut and pasted, and the picture was gone.

**Who found it.** An independent test of the editor.

**Cause.** A selection that ended at the start of a line was copied without that line, though cutting it took the picture.

**Fix.** Copying and deleting ask one function, `pictureAtEnd`, whether the picture is selected.

**Cost.** None.

**Test.** "cutting and pasting everything" in `kept-pictures.test.ts`.
