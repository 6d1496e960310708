# Ids: stored, and kept in memory

## The problem

An operation's id is 32 bytes, and the keystroke that it names packs into about two. So ids are 64 of the 69 MB of a
standard dossier's log and 64 of its 100 MB of memory, against budgets of 100 and 120 MB. They are needed because a
new operation may link any old one, and hashing it takes the ids of its links. And the text must be readable 200 ms
after a start.

## What was tried

`alternatives/hashes` opens the same history in four ways, each in a process of its own, checks the text, takes in the
standard difference, and checks the digests.

- **Stored.** Each block has its ids beside its pack. With the snapshot of runs and order, this is what is shipped. It
  is also measured without the snapshot, since the other two have none.
- **Recomputed.** The log holds only packs, and loading hashes every operation again. The 0.17 s that this path spends
  on signatures is left out, since a real loader would believe its own disk.
- **On disk only.** Ids are in a flat file and are read one at a time when asked for. The engine does no I/O, so
  `build-engine.sh` builds a copy of it in which the vector of ids is replaced by `ids_on_disk.rs`.

`make compare-hashes`: 2 million keystrokes, 300 authors, three fresh seeds, best to worst. Times are processor time on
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

## What that means

**Recomputing wins on disk, by 16 times**: 22 dossiers would take 0.1 GB instead of 1.6. It also checks every operation
at every start, where we trust a checksum. But it takes four times the whole allowance for starting, and half of
that is hashing, which no snapshot can spare.

**Leaving ids on disk wins on memory, by almost three times, and costs next to nothing while the file is cached.** We
expected its catch-up to suffer, and it does not: 20 keystrokes in a row need only the ids of the first one's links.
It is not shipped, for reasons other than these figures:

- The engine would no longer be free of I/O. Looking up an id could then fail or block, anywhere, even in the middle of
  a keystroke, and the simulator and fuzzers would need a disk.
- An id read alone is under no checksum. One flipped bit would make a peer refuse good operations, or sign a bad one,
  where today the damaged block is caught at load and fetched again.
- A cold start took over twice as long in that one run. It was not tried together with the snapshot.

Storing ids and loading them meets the budgets for memory and disk at 2 million operations, with little to spare, and
both grow by 32 bytes a keystroke. For much longer histories this is the alternative to take up, with ids in checksummed
pages, and as a cache that closed dossiers may drop and recompute.
