# 10⁶ was pasted as 106

**How it showed.** The test "raised digit".

**Cause.** HTML was used only if it brought formatting, and a raised digit is a character.

**Fix.** It is also used whenever it gave characters that plain text lacks: raised digits, labels and tick boxes. Raised letters, which have no characters, are reported.

**Cost.** None.

**Test.** That test, in `web/tests/faithful-editing.test.ts`, which failed before the fix.
