# Undo left two clauses with one number

**How it showed.** Clauses 17, 18 and 19 read 17, 17, 18.

**Who found it.** An independent test of the editor.

**Cause.** The peer handed the list's start on, which the history took for a colleague's restyling.

**Fix.** The editor hands it on as part of the edit, so the undo takes that back too.

**Cost.** None.

**Test.** The story of this name, and `web/tests/keys.test.ts`.
