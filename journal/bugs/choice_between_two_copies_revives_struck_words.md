# A choice between two copies revives struck words

**Found by** an independent test of the clients. It is open.

**How it shows.** A clause is imported twice, and words are struck out in the second copy. The choice that leaves it once makes them live again.

**Cause.** The copies are compared by their characters alone, and the second is always the one that goes.

**Test.** The story `lost/choice_between_two_copies_revives_struck_words`.
