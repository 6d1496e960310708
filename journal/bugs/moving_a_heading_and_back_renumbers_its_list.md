# Moving a heading and back renumbered its list

**How it showed.** A schedule's items 1 and 2 became 3 and 4.

**Who found it.** An independent test of [the rule for numbers](../editing-rules.md), which had caused it.

**Cause.** Two lists that touched for a moment were one from then on, and so carried on once they were parted.

**Fix.** The editor remembers where an edit has joined two lists, and the second starts again if they are parted there.

**Cost.** That is remembered only while the document is open. Afterwards they are the one list that they look like.

**Test.** The story of this name, and "two lists that have touched" in `web/tests/keys.test.ts`.
