# Typing in a long row was split, or lost under "Saved"

**How it showed.** The three tests "long row".

**Cause.** CodeMirror leaves out the middle of a line of 20,000 characters as if it were one column. In a row that hid a cell, and typing was read back from a page that did not match the text.

**Fix.** `editor/whole-rows.ts` has rows drawn whole. An edit now also goes to the writer before it is drawn, so no failure to draw can keep it from being saved.

**Cost.** It relies on a private part of CodeMirror, which these tests guard. A row of more than 200,000 characters is shown as a plain paragraph.

**Test.** Those tests, in `web/tests/faithful-editing.test.ts`, which failed before the fix.

**Attack.** A second engineer ran the tests on 27b17ac, where they fail, and put back their waits and a limit of three seconds, which had been eased.
