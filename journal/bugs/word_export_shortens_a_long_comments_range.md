# A Word export shortened a long comment's range

**How it showed.** A comment on 2,500 characters was on the first 160.

**Who found it.** An independent test of the editor.

**Cause.** The export knew only the quote, which the peer cuts short.

**Fix.** A thread says how many characters follow its quote, in `unquoted`.

**Test.** The story `wrong/word_export_shortens_a_long_comments_range`, and `word-layout-conversion.test.ts`.
