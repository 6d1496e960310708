# A Word import dropped a quotation's indent

**How it showed.** A witness's words read as the author's own.

**Who found it.** An independent test of the editor.

**Cause.** A margin was kept only under an item.

**Fix.** Any margin beyond that of ordinary paragraphs becomes the nearest indent.

**Test.** The story `wrong/word_import_drops_a_quotations_indent`, and `word-layout-conversion.test.ts`.
