# A replacement revived struck words

**How it showed.** What `$1` repeated lost its striking and its footnote.

**Who found it.** An independent test of the editor.

**Cause.** A match is retyped whole, with the emphases of its first letter.

**Fix.** Words that a replacement repeats keep their formatting, whether or not an expression is used (`editor/replacing.ts`).

**Cost.** None.

**Test.** The story of this name, and `web/tests/keys.test.ts`.
