# Enter before a restarted item gave two ones

**How it showed.** Directly under another list, the items read 1, 1, 2.

**Who found it.** An independent test of the editor's fixes.

**Cause.** [The rule for numbers](../editing-rules.md) put the new item in the list above, and so gave the old one the start again.

**Fix.** A new item that has the start of the list below belongs to that list.

**Cost.** None.

**Test.** The story of this name, and `web/tests/keys.test.ts`.
