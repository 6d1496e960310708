# Paper had paragraph 1204 as 204

**How it showed.** The first digit was cut off.

**Who found it.** An independent test of the editor.

**Cause.** It hung beyond the page's box.

**Fix.** The text has room at both sides, and a label that is longer still is set in its line.

**Cost.** Lines are 3 em shorter.

**Test.** The story `wrong/paper_prints_paragraph_1204_as_204`.
