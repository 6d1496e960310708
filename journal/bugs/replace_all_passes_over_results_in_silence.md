# *Replace all* passed over results in silence

**Found by** an independent test of the clients.

**How it showed.** "café" was counted as a result for "cafe" and then left. Ctrl+Z straight after a replacement edited the box.

**Cause.** Another spelling is rightly not replaced, and nothing said so. The panel's keys never reached the text.

**Fix.** A notice counts what is left. After a replacement, the keys that undo and redo act on the text until a box is typed in.

**Cost.** None.

**Test.** `finding.test.ts`
