# A Word import dropped a firm's own headings

**How it showed.** They came in as plain text.

**Who found it.** An independent test of the editor.

**Cause.** Only the name of a paragraph's own style was read.

**Fix.** So are the styles that it is based on, and its level in the outline.

**Cost.** A numbered paragraph in such a style stays an item, since a heading here would stop counting.

**Test.** The story `wrong/word_import_drops_a_firms_own_headings`, and `word-layout-conversion.test.ts`.
