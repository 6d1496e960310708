# A comment's box took the document's keys

**Found by** an independent test of the clients.

**How it showed.** With an *Edit* box open, a colleague resolved and reopened the thread. The rest of the sentence that was being typed in the document went into the comment.

**Cause.** The card was drawn afresh, and a box took the keyboard whenever it was drawn.

**Fix.** A box takes it only when its user has just opened it. A thread that is being written in stays where it is.

**Cost.** None.

**Test.** `comments.test.ts`
