# A figure far down a long table was unmarked under a heading that changed in another window

**How it showed.** It was left over from [the signed mark](row_under_a_shortened_heading.md). A 9 waited to be saved 80,000 characters below "Owed", which became "Paid".

**Cause.** Only 65,536 characters were read to find the headings.

**Fix.** The whole text is read, once, where that much was read for each step.

**Cost.** A save that another window has overtaken reads its document.

**Test.** "however far below its headings", in `web/tests/misplaced.test.ts`, which failed before the fix.

**Attack.** The figure was marked under 3,000 rows of emoji, under a new row of headings, and 1.6 MB below its heading, where the save took 0.8 s. It was not marked when another row changed, which is right. Nor was it when the first row was deleted, which is [now fixed](figure_under_deleted_headings.md).
