# Half a sentence passed for what its author saw

**How it showed.** Seed 27157 of `every_sentence_was_seen_by_someone_or_is_marked`. In short: Bob changes the end of "Nobody but Hale may sublet." while Ann writes whole sentences in after
"but". "Hale may sell." now stands alone, which nobody wrote. With two new sentences, typing cleared its mark, and with more it had none.

**Cause.** A sentence is read with only a few neighbours. Where those were all Ann's, Bob's reading began just at his second half, and so matched it.

**Fix.** A reading that begins with the sentence is no witness if the letters that its first character was written after run on into it.

**Cost.** Those letters are taken as they were first written. If someone later cut the sentence there, a colleague's new sentences at the cut can cause a needless mark.
So can those in front of a sentence that was the last of over 64 to be put at one place, each before the one before.

**Test.** That seed, which failed before the fix, and `half_a_sentence_is_not_taken_for_what_its_author_saw_however_far_off_the_rest_is` in the core's `collisions.rs`.

**Attack.** A second engineer cut the sentence before a word that had been put in later, as any corrected word is, and the half was unmarked. Such a word is now taken to follow whatever its anchor was written after:
`half_a_sentence_is_marked_though_it_begins_with_a_word_that_was_put_in_later`, which failed first.

**Still open.** If two sentences were joined, and are cut again at the joint, the letters as first written still end in a stop. `half_a_sentence_is_marked_though_it_was_once_a_sentence_by_itself` is expected to fail.
Nothing was built for it. Asking whether the stop still shows would mark a sentence whenever a colleague replaces the one before with several, and reading its deletions has no budget.
