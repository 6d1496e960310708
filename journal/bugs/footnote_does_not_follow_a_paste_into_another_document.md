# A footnote did not follow a paste into another document

**How it showed.** Its reference came, and nothing was said.

**Who found it.** An independent test of the editor.

**Cause.** Nothing asked whether the document had that footnote.

**Fix.** The paste says that the footnote's text was left out.

**Cost.** It must be copied too.

**Test.** The story of this name.
