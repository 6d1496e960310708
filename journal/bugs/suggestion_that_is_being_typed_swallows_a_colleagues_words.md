# A suggestion that is being typed swallows a colleague's words

**Found by** an independent tester of the clients.

**How it showed.** Ann selects "The term is one year." and types a replacement. Ben adds ", rent free" meanwhile. Her suggestion is not greyed but now strikes his words too, and accepting it deletes them.

**Cause.** A draft was stretched over whatever arrived within it, and each save read the replaced words from the screen, so the next wording was signed on the changed sentence. In the same way, words that were being added to a clause which a colleague deleted were signed on its neighbour.

**Fix.** A draft records its place and the version in which it last stood there. Once its words or its neighbours change, it is sent by that version, so the peer signs it on the characters that its author saw, and it is greyed like any other. Typing goes on in it. One with no such version is shown as unsaved.

**Cost.** `POST suggestions` takes an optional `version`. Such a save reads an earlier version of the document.

**Test.** The story `wrong/suggestion_that_is_being_typed_swallows_a_colleagues_words`, and `suggestions.test.ts`
