# One long cut slowed every later save

**How it showed.** Ann deleted 900,000 characters with no stop, such as a hostile editor can paste. Pasting a hundred sentences then took 1.5 s, and grew with both numbers.

**Cause.** [The index of cuts](clause_written_again_long_after_its_cut.md) read the whole of that cut again for each new sentence that had one of its commonest words.

**Fix.** A cut that is over eight times as long as the sentence is passed over unread.

**Cost.** An old cut that is nearly all spaces or punctuation is not matched with its words alone.

**Test.** `a_long_sentence_that_was_once_cut_does_not_slow_later_saves` in the core's `bounds.rs`, which failed first.

**Attack.** After cuts of 245,000 to 920,000 characters, as one sentence, as 60,000 short ones, as sentences just under the eightfold bound, and as mostly commas, the same paste took at most 51 ms on a busy machine. Nothing was found.
