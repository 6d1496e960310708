# A double click took two rows

**Found by** an independent test of the clients.

**How it showed.** A double click on *Refuse*, *Withdraw the link* or *Mark as read* took the next row too, with no undo.

**Cause.** That row slid under the pointer between the clicks.

**Fix.** On every screen, the later clicks of a double click press no other button than the first did.

**Cost.** None.

**Test.** `unread.test.ts`
