# Joining the blocks of hundreds of grants held up saves

**How it showed.** The cost corpus failed once, with 290,442 steps for the chores after opening, where 40,000 may hold up a save. Chance decided how many blocks were left to join.

**Cause.** One step of `BlockIndex::tidy` read a whole segment to find its end, and then wrote all of it as one block.

| Tried, on 2,048 grants with a pack each | The longest step | All steps |
|---|---|---|
| A join takes 32 permission operations at most | 177,723 | 2,546,495, since each sought the segment's end again |
| And that search goes on from where it was, 128 pieces at a time | 140,511, which rewrote the long story before the grants | 594,361 |
| And in such a segment, blocks of 2,048 operations are left alone | 6,989, but 68,281 with a story just below that size | 463,606 |
| In place of that, a join there takes 256 pieces at most | 7,053, or 0.4 ms | 470,046 |

Once a part has been joined the rest follow, or the tail would stay just short of untidy, and the next save would set off a join.

**What is left.** A segment with few permission operations is still joined into one block, which can take a pack's work: 2 ms for that story. Holding every join to 256 pieces would, by arithmetic, keep thirty times as many
signatures where many people type in turn, and every load would read them. That was not built.

**Test.** The corpus has two more stages, for all joins and for the longest. One job takes in the history and joins it, so the worst case is met every time.
