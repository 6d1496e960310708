# Undo brought a heading back as plain text

**How it showed.** Its line had been selected and typed over.

**Who found it.** An independent test of the editor.

**Cause.** The undo was styled as typing is, and nothing recorded the style of the line where the edit began.

**Fix.** The history records that style.

**Cost.** None.

**Test.** The story of this name, and `web/tests/keys.test.ts`.
