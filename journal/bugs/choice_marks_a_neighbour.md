# A choice brought up a mark in another sentence

**How it showed.** Seed 3826 of the random choices, and then seed 10406. A check of real peers found a third way: Ann settled a sentence while Ida settled the one before,
and Ann's was marked again.

**Cause.** There were three.

1. A loss was judged within three sentences of its place. The sentence that the sides had went on further, so the loss was *missed* until a choice deleted sentences and brought the rest within reach.
2. Whether a line ran on depended on how many words it had, those of an earlier sentence included. A choice there joined two sentences that nobody had seen as one.
3. Whoever changes the end of a sentence marks the next, if that is a collision. A choice that was made meanwhile could not name that mark.

**Fix.** A sentence that may go on is read again among 32 on each side, and is marked if it is a fragment even there. Any earlier sentence makes a line run on. A mark or a doubt
is *forestalled* by a settled mark in its sentence that names all its sides, if neither had seen the other. The next choice there names it.

**Cost.** A sentence that needs the wider reading is examined again at each update of a survey. Two plain deletions of a line with no stop or no capital can be marked
once 32 sentences have been written in its place. A forestalled mark opens again if typing cuts it off from the choice.

**Test.** Seeds 3826, 10406, 10620 and 10944 of `random_choices_do_as_shown_and_agree_in_any_order_of_arrival`, each of which failed. Then 6,000 new sessions passed.
`a_choice_in_one_sentence_does_not_reopen_the_next_which_was_settled_meanwhile` and `a_loss_is_marked_however_many_sentences_are_written_into_it`.

**Attack.** The engineer who found the third way ran it again by the command line, with each wording of the sentence before and after, and then four runs of real peers who choose while apart. Nothing was marked again in the first, and no clause was wrong and unmarked in the rest.
