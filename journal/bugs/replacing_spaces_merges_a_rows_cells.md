# Replacing spaces merged a row's cells

**How it showed.** `\s{2,}` matched the tabs around an empty cell.

**Who found it.** An independent test of the editor.

**Cause.** Replace knew nothing of rows.

**Fix.** A match is left alone if replacing it would split or join cells or footnotes, and the page says how many were.

**Cost.** Such a change must be made by hand.

**Test.** The story of this name, and `web/tests/keys.test.ts`.
