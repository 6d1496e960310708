# Tab and back restarted the numbers

**How it showed.** 1 to 7 became 1 2 1 2 3 4 5.

**Who found it.** An independent test of the editor.

**Cause.** An item that changed depth forgot to carry on after a gap.

**Fix.** It keeps that. After every edit of lines, one rule has each list start where it did and count on (`editor/running-numbers.ts`).

**Cost.** None.

**Test.** The story of this name, and `web/tests/keys.test.ts`.
