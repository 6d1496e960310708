# Find and replace took backslashes for escapes, and flattened raised digits

**How it showed.** A tester of the editor found it. Replacing with `C:\new` saved a line's end, and replacing every 2 by 3 made 103 of 10².

**Cause.** CodeMirror's search reads escapes by default, and compares characters by their plain forms.

**Fix.** Unless "regexp" is ticked, both boxes are taken as typed, and a raised or lowered character matches only itself (`editor/finding.ts`).

**Cost.** A line's end or a tab is sought only with "regexp".

**Test.** "take a backslash as it is", in `web/tests/finding.test.ts`, which failed before the fix.

**A tester's attack.** The three first cases pass, as do a dollar sign, a fraction, a ligature and a search for a raised digit. It held.
