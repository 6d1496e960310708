# A clause that was moved past a heading restarted the numbers

**How it showed.** 1 to 7 became 1 1 2 3 4 5 6.

**Who found it.** An independent test of the editor.

**Cause.** The word to carry on after a gap belonged to an item, and left with it.

**Fix.** After every edit of lines, one rule has each list start where it did and count on (`editor/running-numbers.ts`).

**Cost.** An edit can restyle the next item too. A list that is split by a paragraph now carries on after it.

**Test.** The story of this name, and `web/tests/keys.test.ts`.
