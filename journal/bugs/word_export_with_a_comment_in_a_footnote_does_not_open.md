# A Word export with a comment in a footnote did not open

**How it showed.** LibreOffice refused the file.

**Who found it.** An independent test of the editor.

**Cause.** It looks for a footnote's comments among the relations of the footnotes, which did not name them.

**Fix.** They do now.

**Test.** The story `stops/word_export_with_a_comment_in_a_footnote_does_not_open`, and `word-layout-conversion.test.ts`.
