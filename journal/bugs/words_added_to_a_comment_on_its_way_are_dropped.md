# Words added to a comment on its way were dropped

**Found by** an independent test of the clients.

**How it showed.** While a slow peer had the comment, its box took more words, which went when it closed.

**Cause.** A form disabled only its button, and the draft was discarded whatever it held.

**Fix.** Every form's boxes are read-only until the answer comes. A draft is discarded only if it is still what was sent.

**Cost.** A box takes no keys while the peer is slow.

**Test.** The story of this name.
