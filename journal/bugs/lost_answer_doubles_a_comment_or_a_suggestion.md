# A lost answer doubled a comment or a suggestion

**Found by** reading the code, and then in a real browser.

**How it showed.** The peer saved “ indoors”, and its answer was lost. The writer typed on, and there were two suggestions, “ indoors” and “ indoors only”. A comment that was sent again came twice.

**Cause.** A comment was never compared with earlier ones. A suggestion was known again only if it was the last edit, had the very same words, and still waited.

**Fix.** The editor gives each a token, which it keeps with the unsent words. The peer records the token with the operation's name before it saves the operation (`editor/tokens.rs`). A repeated comment signs nothing. A suggestion with a known token rewords the first, or repeats it. Comparing words instead would have swallowed a second “Yes.”

**Cost.** Two more syncs for each comment, reply and new suggestion from the editor. The last 128 tokens of a dossier are kept. A comment that is changed before it is sent again is a second one.

**Test.** `lost-answers.test.ts`. Its four tests failed before.
