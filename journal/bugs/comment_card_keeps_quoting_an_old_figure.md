# A comment's card goes on quoting a figure that has changed

**Found by** an independent test of the clients.

**How it showed.** Ann has Comments open. Ben makes the 400 under a comment into 900. Her text shows that, but the card still quotes 400, however long she waits. She replies "I approve this figure", and the card then quotes 900 above her approval. It holds if she reloads the page first.

**Cause.** web/src/peer/dossier.ts `hear` reads the comments again only for `catalogue` or `permissions`, which a change of text does not set. Their quotations and positions, and "The text is gone", are stale until then.

**Fix.** While Comments or Search is on screen, the comments are read again whenever the number of operations changes. Readings are coalesced, and rest for half a second or for as long as the last one took.

**Cost.** At most two requests a second while someone types and one of those is on screen, and none if the dossier has no comments. A card follows the text after about a second, and a reply that is sent in that second is not held back.

**Test.** The story `wrong/comment_card_keeps_quoting_an_old_figure`, and "a comment's card follows its words" in `web/tests/documents.test.ts`, which failed before.
