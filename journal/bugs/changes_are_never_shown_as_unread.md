# A changed figure or a reworded comment was never shown as unread

**How it showed.** The tests "under What changed" and "reworded".

**Cause.** A deleted document's changes were hidden and then marked as read, and a rewording belonged to no document.

**Fix.** A deleted document shows its changes. One that is listed again counts as new. A rewording counts as its remark. Remarks beyond the fifty that are listed are now counted.

**Cost.** None.

**Test.** Those tests, in `web/tests/faithful-editing.test.ts`, which failed before the fix.

**Attack.** A second engineer ran the tests on 27b17ac, where they fail, and checked the condition that took the place of a wait in one. It is as strict.
