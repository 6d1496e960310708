# A new footnote was struck through

**How it showed.** It took the emphases of the document's last words.

**Who found it.** An independent test of the editor.

**Cause.** Its line feed inherited them, and typing inherited from that.

**Fix.** A new footnote has no emphases, and a new row or column no striking.

**Cost.** None.

**Test.** The story of this name.
