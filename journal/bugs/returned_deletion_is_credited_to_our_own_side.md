# A returned deletion is credited to our own side (open)

**Found by** an independent tester of the clients, by reading the code and then on real peers.

**How it showed.** Ann's suggestion ended one paragraph. Cy deleted the words of the next, with tracking on. The deletion came in as Ann's. His replacement of its first words came in as "Ann and Cy".

**Cause.** The reader of the file scatters the two changes over the paragraph break, so the knot does not keep ours. `compare` (`editor/markup/departures.rs`) then makes one suggestion of the rest, and `authors` names whoever adds words anywhere in the knot, which includes our own suggestion.

**Open.** It is not fixed.

**Test.** The story `wrong/returned_deletion_is_credited_to_our_own_side` is expected to fail.
