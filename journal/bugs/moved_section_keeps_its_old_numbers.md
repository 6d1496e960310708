# A moved section kept its old numbers

**How it showed.** 1 to 7 became 3 4 5 1 2 3 4.

**Who found it.** An independent test of the editor.

**Cause.** The clipboard holds the numbers that were shown.

**Fix.** After every edit of lines, one rule has each list start where it did and count on (`editor/running-numbers.ts`). Items that were cut rejoin their list.

**Cost.** None.

**Test.** The story of this name, and `web/tests/keys.test.ts`.
