# An earlier version printed as one screenful

**How it showed.** Most of 200 lines were missing.

**Who found it.** An independent test of the editor.

**Cause.** Only the page for writing gave the printer a whole copy.

**Fix.** History does too, and any page that scrolls, such as a comparison, is unrolled.

**Test.** The story `wrong/earlier_version_prints_only_one_screenful`.
