# A paste into a footnote spilled into the body

**How it showed.** Its second paragraph was the last clause of the Word file.

**Who found it.** An independent test of the editor.

**Cause.** Only the first paragraph took the footnote's style.

**Fix.** Every one does, and likewise in a quotation. The page says so if items, rows or pictures could not.

**Cost.** None.

**Test.** The story of this name.
