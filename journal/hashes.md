# Ids: a few are kept, and the rest recomputed

## The problem

An operation's id is 32 bytes, and the keystroke that it names packs into about two. So ids were 66 of a standard dossier's 80 MB
of disk, and as much of its memory. They are needed because a new operation may link any old one, and hashing it takes the ids of its links.

## What was chosen

**Checkpoints** (`graph/ids.rs`). The graph keeps the first id of each run, every 16th within typing, every 8th within erasing, and
each branch's tip. That is one id in seven, or 9.6 MB. Blocks hold no ids at all, and the snapshot holds the checkpoints.

| Option | Why not, or why |
|---|---|
| Every 64th id of each log | An id hashes links into other logs, so recovering one took a million hashes |
| Keep an id whenever recomputing it would pass a budget | It would save something when every keystroke is in a new place. But by my estimate it keeps a quarter of them, for a dozen scattered hashes on every link. Not built. |
| The first of each run and every 64th | It would save about 3 MB more. But a record of what was seen names the *last* keystroke of a run, which is the dearest, and an attacker would get five times the work for each link. Not measured; `make compare-hashes` is written to, and has not been run. |
| Checkpoints in blocks too | A replay would not have to hash. But runs are cut differently at each replica and after each join, and the disk would hold them twice. |
| **The first of each run and every 16th, in the snapshot only** | Recomputing never leaves a run of typing, and the path that believed stored ids is gone |

Alternating with `f1b27b5` on an otherwise idle machine, three times, with real peers and seed 1. The history has 2,068,663 operations,
since [records and marks](collisions.md) now come with the typing. The figures include [the other work on opening](opening.md).

| | Every id kept | Now | Ratio |
|---|---|---|---|
| Disk | 80 MB | 23 MB | 0.29 |
| Memory of the process | 160–161 MB | 83 MB | 0.51 |
| Start to readable text, medians | 260–295 ms | 154–163 ms | 0.56 |
| **The same with no snapshot** | 531–676 ms | **1,157–1,251 ms** | **1.9** |
| First copy, medians | 1.55–1.66 s | 1.36, 1.39 and 1.87 s | 0.87 |
| **Warm catch-up over loopback**, median of one run of ten | 31 ms | **38 ms** | **1.2** |

The warm catch-up pays for recomputing the ids of what it links. It was timed only once, in the round in which the first copy was slow too.

## What a peer can be made to recompute

- **One id takes at most 27 hashes**, about four microseconds. A test builds that worst case, and fails if the bound is one too high or low.
  I first wrote 28.
- **A name** could be sought on eight branches, each with its own recomputing. It is now two. Further forks keep every id, and are indexed.
- **Neighbours cost one hash each**, because a draft remembers the last stretch of typing and of erasing. Otherwise a row of erasures, or a
  pack of duplicates, would pay in full for each.
- **A pack** may have 32,000 links, so one that is built for it can ask for 0.9 million hashes. That is about 0.15 s by arithmetic, where
  its [work](../docs/FORMAT.md) stands for 0.02. Its links are charged to its author's quota, or if it is refused, its time to its sender.
  The work of a link is part of the format, and was not raised.
- The cost fuzzer's counts that I compared moved by about 1% at most.

## What else it changed

- **A snapshot is held against the signatures in the blocks**, which must prove exactly its operations. Counting was not enough: a block that
  is stored twice could stand in for one that is lost.
- **Looking for the start of an id**, or for a keystroke by its id, hashes the whole history. Only the user can ask for that, and a request
  with many makes one pass.
- **A block that passes its checksum and cannot be decoded** no longer says what it held, so it waits for `accept-loss`. Only a bug makes one.
- A snapshot is made after 30,000 new operations, not 100,000, since replaying now hashes.

## A first copy, and a start with no snapshot

Both hash the whole history on one thread. Of that thread's time in a first copy, a half went to staging, a quarter to encoding and storing blocks, and a sixth to the
text. BLAKE3 alone was over a third. Signatures take a fifth as much again, on the other core. **Nothing here was made faster.**

| Option | Why not |
|---|---|
| More threads | Each id hashes the one before it, and a benchmarked peer has two cores. Sharing all the work perfectly would still leave 0.87 of the 1.45 s, against a target of 0.7. |
| Several authors' keystrokes in the lanes of one vector | The library's batched hashing takes only whole blocks, and a keystroke is 105 bytes. We would have to write BLAKE3 ourselves, and put off ids inside a draft, where every check depends on them. It is the one design that could reach the target. |
| The library's portable code, in place of its vector code | 179 ns a keystroke against 229 on this processor, but only through an interface that it hides |
| A higher threshold for giving memory back to the system | 7 to 16% quicker in three pairs of runs. But each thread's heap would keep that much, and an idle peer has 1 MB to spare. |

A start with no snapshot is now rarer instead: see [opening](opening.md#when-a-snapshot-is-taken).

## What it misses

The targets were 12 MB of disk and 30 MB of memory beyond an idle peer's, and it takes 25 and [about 37](opening.md). The log is 7.5 MB, and the
snapshot 17.3, of which ids are 9.6. When every keystroke is in a new place, every id is a checkpoint and nothing is saved. With 400,000
such keystrokes the disk went from 67 to 65 MB, and memory from 229 to 162 MB for other reasons, against a target of half.

## Earlier: all or nothing

`alternatives/hashes`, as it was at `f1b27b5`, opened the same history in four ways, each in a process of its own, and checked
the text and the digests after a catch-up.

- **Stored.** Each block has its ids beside its pack. With the snapshot of runs and order, this is what was shipped. It
  is also measured without the snapshot, since the other two have none.
- **Recomputed.** The log holds only packs, and loading hashes every operation again. The 0.17 s that this path spends
  on signatures is left out, since a real loader would believe its own disk.
- **On disk only.** Ids are in a flat file and are read one at a time when asked for. The engine does no I/O, so
  `build-engine.sh` builds a copy of it in which the vector of ids is replaced by `ids_on_disk.rs`.

The history had 2 million keystrokes, 300 authors, three fresh seeds, best to worst. Times are processor time on
all threads. The machine had over twice as many busy threads as cores, which adds about a third even to those.

| Ids | Start | Times as long | Memory | Disk | Taking in 20,000 |
|---|---|---|---|---|---|
| **Stored, with the snapshot** | 157–208 ms | 1 | 99–101 MB | 74 MB | 20–23 ms |
| Stored, replaying the log | 369–387 ms | 2 | 100 MB | 69 MB | 17–19 ms |
| Recomputed | 754–810 ms | 4 | 101 MB | **4.5 MB** | 18–20 ms |
| On disk only, replaying the log | 346–434 ms | 2 | **36 MB** | 68 MB | 19–23 ms |

With the files evicted from the page cache, the starts took 163–249, 402–474, 750–835 and 310–319 ms of processor
time. The waiting is what matters there, and this machine could not show it reliably. In the one run that had its cores
to itself, on an earlier engine, eviction took a stored start from 258 to 289 ms, left a recomputed one at 0.68 s, and took
one with ids on disk from 230 to **644 ms**, since its reads are small and scattered.

In the most fragmented history, where every keystroke is at a new spot (`SIZE="--run 1"`, same earlier engine, no
snapshot), ids are the lesser cost: 4.4–4.9 s and 248 MB stored, 5.7–5.8 s and 248 MB recomputed, 4.0–4.7 s and 185 MB
on disk only.

Leaving ids on disk lost because the engine would no longer be free of I/O, and an id read alone is under no checksum.
