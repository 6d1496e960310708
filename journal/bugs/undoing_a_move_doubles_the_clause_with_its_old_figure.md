# Undoing a move doubled a clause

**How it showed.** The paste could not be undone, and the cut then was.

**Who found it.** An independent test of the editor.

**Cause.** Nothing tied the two together.

**Fix.** When a step must stay, so does the one that would bring back the same words. A move also stays if a colleague has deleted or struck any of it.

**Cost.** None.

**Test.** The story of this name, and `web/tests/keys.test.ts`.
