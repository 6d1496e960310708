# Clauses that were copied from the middle of a page's list were renumbered in silence

**How it showed.** An engineer who [attacked pasted styles](pasted_layout_changes_figures.md) found it. Clauses 6 and 7 of a web page were copied in Chromium, and came in as 5 and 6. A copy within this editor keeps its numbers.

**Cause.** Chromium copies the selected items inside their list's own tag, with its `start` unchanged, and its plain text has no numbers. So the clipboard is that of a shorter list which is copied whole, and no reader could find the true numbers.

**Fix.** A paste that begins in a numbered list whose first item states no number of its own is no longer taken on trust. The user is told to check its numbers, and why.

**Cost.** The notice also comes when such a list was copied from its start. The right number must still be set by hand.

**Test.** "the middle of a page's list", in `web/tests/pasting.test.ts`, which makes a real copy and failed before the fix. The test after it is the control.
