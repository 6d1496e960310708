# A suggestion that is accepted as it is typed is scrambled (open)

**Found by** an independent tester of the clients.

**How it showed.** Ann types a sentence in *Suggesting*, at ten keys a second, and her first words are accepted meanwhile. Once the rest is accepted, one run read "It is pch month by transfer to the bank.aid on the first day of ea". Nothing is marked.

**Cause.** `Editor.change` moves the cursor past the accepted words, but `moveWith` leaves the unsaved draft before them. Her next keys therefore begin a second suggestion. `Drafts.beginAgain` then stretches the first over the accepted words, so that both touch the cursor, and typing goes into the first at the second's offset.

**Open.**

**Test.** The story `wrong/suggestion_accepted_as_it_is_typed_is_scrambled` is expected to fail.
