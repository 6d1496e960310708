# 10⁶ was pasted as 106

**How it showed.** The test "raised digit".

**Cause.** HTML was used only if it brought formatting, and a raised digit is a character.

**Fix.** It is also used whenever it gave characters that plain text lacks: raised digits, labels and tick boxes. Raised letters, which have no characters, are reported.

**Cost.** None.

**Test.** That test, in `web/tests/faithful-editing.test.ts`, which failed before the fix.

**Attack.** A second engineer ran the test on 27b17ac, where it fails, and found that digits raised by a class or by an offset [still came level](styles_and_layout_change_imported_words.md), which is fixed.
