# Cutting a marked sentence left a merged figure unmarked

**How it showed.** A random session, and then by hand: "Pay 500900 pounds in 1060 days" was cut in two, and only the first half stayed marked.

**Cause.** A typist signed one mark, at the first disputed character, and none at all if the sentence had one already. A mark belongs to
whichever sentence its character ends up in, and the typist was a witness to the other half.

**Fix.** `disputed.rs` marks each word on which the sides differ, and which has no open mark. That also covers a dispute that arrives after the first mark.

**Cost.** A mark for each disputed word, and a little more reading at each keystroke in a marked sentence.

**Test.** `cutting_a_marked_sentence_between_its_disputed_words_leaves_both_marked` in the core's `collisions.rs`. It failed before the fix.

**Attack.** Only the random sessions have been run against it.
