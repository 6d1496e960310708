# Replacing blank lines stripped clause numbers

**How it showed.** Every heading and clause after a blank line became plain.

**Who found it.** An independent test of the editor's fixes.

**Cause.** The line feed that was left took the style of the blank line.

**Fix.** The last line feed of a replacement has the style of the words after it.

**Cost.** None.

**Test.** The story of this name, and `web/tests/keys.test.ts`.
