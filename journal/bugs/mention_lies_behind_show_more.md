# A mention lay behind *Show more*

**Found by** an independent test of the clients.

**How it showed.** With 14 changed documents, a mention in the last was out of sight, and *Mark all as read* cleared it.

**Cause.** Mentions came first only within a document.

**Fix.** Documents with a mention come first, and are all shown.

**Cost.** None.

**Test.** `unread.test.ts`
