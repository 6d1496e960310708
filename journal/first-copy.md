# Taking in packs: hash once, and store what came

## The problem

A catch-up took 35 to 48 ms of processor time against a target of 12, and a first copy 3.4 s against 0.7. Both spend it on the same path. A profile of the catch-up, as shares of both sides' time:

| Part | Before | Why |
|---|---|---|
| Ids of linked operations | 17%, and 8% to find them | 21,000 operations have 7,400 links, to 3,000 old keystrokes. Each was hashed again from its checkpoint, seven hashes on average, every time that it was linked. |
| Writing the block | 13% | The receiver walked every link twice more, to write the bytes that it had just read |
| Signatures | 11% | 291, in batches |
| Making the pack | 13% | |
| Ids of new keystrokes | 7% | |
| Deciding, and the text | 7% | |

## The floor

A hash takes 134 ns here when each waits for the last, and a signature about 15 µs. So the catch-up needs 2.8 ms for its own ids and 4.4 for its signatures: **7 ms**, with every link found for nothing.
A first copy needs 0.29 s and 0.3 s, which two cores could do side by side.

## What each change gained

Two replicas in one process, with seed 1 and no disk, on a machine whose other cores were all busy. The builds took turns three times. A catch-up's figure is the best of seven.

| Cumulative | Catch-up, ms | Replaying the log, s |
|---|---|---|
| Before | 41–44 | 2.1–2.3 |
| The first four below | 27–29 | 1.4–1.6 |
| And old links hashed abreast | 24–27 | 1.1–1.4 |
| And the snapshot [left on the disk](return.md), just after a load; no ids kept between packs | 32–33 | 1.2–2.0 |

The first four were built together, so their shares come from profiles before and after.

- **The records are stored as they came** (13% of a catch-up, now under 1%). A block's lanes must begin where it links, so the writer now does that for every pack, in one pass. The reader checks it, and that no lane is spare or repeated, and
  otherwise writes the block afresh. The honest blocks' sizes did not change by a byte.
- **Linked ids are remembered** while a pack is read. Half of all links are to an operation that the pack has linked already, or to the head of a lane.
- **The scout** reads past records and marks. They are four records in ten, and it used to stop at each.
- **BLAKE3 in plain registers** takes 134 ns for a keystroke, against the library's 210. The library spreads one block over a vector, and on this processor each vector step takes two cycles. Its portable code takes 149, but is hidden.
  A test compares ours with it at every length.
- **Sixteen runs abreast.** The scout gathers the old keystrokes that the next records link, and their ids are hashed in the lanes of one vector. That hashing fell from a fifth of a replay to 2.4%.
- **Full witnesses within a building.** A first copy was meant to have those, which another thread checks. But once its first receipt came its packs were lean, and a fifth of the dossier's thread went to signatures. They cost 23% more bytes,
  so they go only to a member within 10 ms. The share is from a profile, and the change has not been timed.

On real peers that shared three cores, `first-copy --seed 1` went from 3.7 s to 2.5, as medians of three, before that last change.

## What failed

| Tried | Result |
|---|---|
| Leaving the compiler to vectorize a loop over sixteen runs | It did not, and gained nothing. Explicit vectors did. |
| Keeping linked ids from one pack to the next | It spares a fifth of a first copy's links. But it held 0.65 MB in each open dossier, and once they were hashed abreast its gain was lost in the noise. Taken out. |

| Not built | Why |
|---|---|
| Every id in memory during a first copy | 68 MB more at two million edits, for hashing that is now 2.4% |
| The last id of each run in the snapshot | 3 MB more on disk, and most links are to the middle of a run |
| New keystrokes abreast too | Most runs follow their author's record or mark, which hashes colleagues' latest ids, and the busiest author has a fifth of all keystrokes. So at most four or five lanes would be full, and every check in a draft would have to cope with ids that are not there yet. It could save an eighth of a replay. |

## What stands in the way

**Both targets are missed.** In the catch-up, hashing is now 14% and signatures 17%. No other function has 5%. The rest is waiting on memory: each old link reads five tables in turn, on both sides, and the text's order three more.
On the machine that was measured, the last cache was shared with 29 busy cores. In a replay hashing is 27%, fetching links 14% and deciding 18%, all on one thread.
0.7 s needs that thread's work split, with one pack decided while the next is read. That was [built later, and lost](slow-views.md#a-first-copy-on-two-threads-built-and-lost).

The disk did not shrink. The log is 9.7 MB and would be 6.5 in compressed columns, which is a change of format. The snapshot is 24.7 MB.
