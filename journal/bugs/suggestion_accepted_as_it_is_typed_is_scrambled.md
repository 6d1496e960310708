# A suggestion that is accepted as it is typed is scrambled

**Found by** an independent tester of the clients.

**How it showed.** Ann types a sentence in *Suggesting*, at ten keys a second, and her first words are accepted meanwhile. Once the rest is accepted, one run read "It is pch month by transfer to the bank.aid on the first day of ea". Nothing is marked.

**Cause.** The page was never told of an acceptance. It moved the cursor past anything that arrived at it, left the draft behind, and later looked for its own words in the text. A colleague's single letter, anywhere above, also sent the cursor to the start of the suggested words, or pushed a suggestion at the end of the text out of the page's list for a moment, so that the next key began another.

**Fix.** The steps name the wordings of this person's that they carry out. The page then suggests only the rest, after the accepted words, and withdraws any later wording. Otherwise the cursor stays where it is in its suggestion. If the accepted words have been changed already, the draft is shown as unsaved.

**Cost.** An optional list in two messages to the editor. To reword an accepted suggestion is now a `conflict`, and no longer `not_found`.

**Test.** The story `wrong/suggestion_accepted_as_it_is_typed_is_scrambled`, and `suggestions.test.ts`
