# A choice between two copies revived struck words

**Who found it.** An independent test of cards.

**How it showed.** A clause was imported twice, and words were struck out in the second copy. Keeping one copy made them live.

**Cause.** Only characters were carried to the first copy.

**Fix.** The formats of the second copy's words are carried too.

**Cost.** None known.

**Test.** The story `lost/choice_between_two_copies_revives_struck_words`.
