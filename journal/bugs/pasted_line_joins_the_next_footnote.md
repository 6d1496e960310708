# A line that was cut and pasted joined the next footnote, or took a wrong number

**How it showed.** A footnote, a heading or a paragraph that was cut with its ending and pasted back became part of the footnote below, or a clause. A footnote's text that was copied into the body became more of that footnote. Moved clauses read 1, 1, 2. Nothing was said.

**Who found it.** A tester who attacked the fix for [paste_detaches_a_footnote](paste_detaches_a_footnote.md), which had caused most of it.

**Cause.** Whole lines at the start of a line were taken to be inside it. A footnote's text always kept its label, and a copied item its number.

**Fix.** In `editor/insertion.ts`, whole lines go above that line with their own styles. Items that join a list count on in it, and the user is told if that changes their number. A footnote's text keeps its label only if the footnote has gone, or it is put beside it. A line that was copied with nothing selected is pasted above the cursor's line again, except in a table.

**Cost.** A whole line cannot be pasted into the start of a footnote that has words. Lines that come as characters alone, with no HTML, still take the style of the paragraph that they are put in, as typed ones do.

**Test.** "when a whole line is pasted", in `web/tests/pasting.test.ts`. All eight failed before the fix.

**A tester's attack.** Thirty cuts and pastes of clauses, footnotes, headings and rows, and five pastes that met a colleague's edit, were tried in the browser. Footnotes kept their labels, but it did not hold in full. The first clause of a list that starts at 7 now comes back as 1, a clause that is pasted into an empty item keeps its old number, and a plain paragraph still takes the style of a heading or a footnote that it is put above.
