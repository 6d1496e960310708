# Enter took the rest of a colleague's sentence

**How it showed.** He typed on between her End and her Enter.

**Who found it.** An independent test of the editor.

**Cause.** A cursor stays before what others type at it, so that words do not interleave.

**Fix.** The editor notes that the cursor was put at a line's end, and Enter then breaks the line there (`editor/enter.ts`).

**Cost.** None.

**Test.** The story of this name.
