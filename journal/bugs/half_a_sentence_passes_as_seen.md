# Half a sentence passed for what its author saw

**How it showed.** Seed 27157 of `every_sentence_was_seen_by_someone_or_is_marked`. In short: Bob changes the end of "Nobody but Hale may sublet." while Ann writes whole sentences in after
"but". "Hale may sell." now stands alone, which nobody wrote. With two new sentences, typing cleared its mark, and with more it had none.

**Cause.** A sentence is read with only a few neighbours. Where those were all Ann's, Bob's reading began just at his second half, and so matched it.

**Fix.** A reading that begins with the sentence is no witness if the letters that its first character was written after run on into it.

**Cost.** Those letters are taken as they were first written. If someone later cut the sentence there, a colleague's new sentences at the cut can cause a needless mark.
A first character that was typed in front of another has no such letters, and is still taken to begin a sentence.

**Test.** That seed, which failed before the fix, and `half_a_sentence_is_not_taken_for_what_its_author_saw_however_far_off_the_rest_is` in the core's `collisions.rs`.
