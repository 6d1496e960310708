# A suggestion that is being typed swallows a colleague's words (open)

**Found by** an independent tester of the clients.

**How it showed.** Ann selects "The term is one year." and types a replacement. Ben adds ", rent free" meanwhile. Her suggestion is not greyed but now strikes his words too, and accepting it deletes them.

**Cause.** `moveWith` in `review/proposal.ts` stretches a draft over what arrives within it. `toRequest` reads the replaced words from the screen at each save, so the next wording is signed on the changed sentence.

**Open.**

**Test.** The story `wrong/suggestion_that_is_being_typed_swallows_a_colleagues_words` is expected to fail.
