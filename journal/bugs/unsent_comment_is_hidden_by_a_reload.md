# An unsent comment was hidden by a reload

**Found by** an independent test of the clients.

**How it showed.** It then turned up inside the next comment, on other words.

**Cause.** The draft outlived the page, and its box did not.

**Fix.** A draft with no box is shown above the text until it is finished or discarded.

**Cost.** None.

**Test.** `comments.test.ts`
