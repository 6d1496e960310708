# A paste cut a footnote off from its reference, and a cut line lost its striking

**How it showed.** A tester of the editor found it. A heading or a footnote's text that was pasted into a footnote left the reference with no text. A line that was cut with nothing selected came back with its struck figure live.

**Cause.** The first pasted paragraph's style replaced the footnote's, and every pasted footnote got a new label. A copy with nothing selected was only plain text.

**Fix.** A footnote keeps its style under a paste. A footnote's text that this editor copied without its reference keeps its label. With nothing selected, a formatted line is copied with its formatting and its ending.

**Cost.** In a table, such a line is pasted as a selected one is. The fix caused [another bug](pasted_line_joins_the_next_footnote.md).

**Test.** "into a footnote", "moved by itself" and "with nothing selected", in `web/tests/pasting.test.ts`, which failed before the fix.

**A tester's attack.** The four first cases pass. It did not hold for whole lines: a footnote or a heading that is cut with its ending and pasted back joins the footnote below, and a footnote's text that is pasted in the body becomes more of that footnote.
