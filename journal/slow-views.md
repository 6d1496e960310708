# Slow views, and a large dossier's memory

## The problem

`bench views` showed a dozen views that took from 0.25 to 4 s at two million edits, against a target of 100 ms. Profiles gave nearly all the same cause: they read the whole history to show a little of it.
The same profiles showed that whatever such a view had read stayed in memory, 47 MB after one survey, and that so did everything after a first copy.

All figures are of seed 1, with homes in memory, on a machine of 32 cores whose load was 60 to 200. Times vary by a third from run to run. "Before" is one round of a release build,
and the rest are built without link-time optimisation.

## Views

| Milliseconds, two million edits | Before | After: median; worst of 3 | By |
|---|---|---|---|
| `why`; an unknown id | 508; 585 | 14; 17, and 6; 6 | Hints |
| An earlier version | 291 | 32; 53 | The past from the present, and a floor under the search for its last edits |
| Comparing two versions | 520 | **107; 131** | The past from the present, and deleters on demand |
| `status` | 503 | 89; **114** | Reaches, and a bit for each pasted character |
| `cat`; `export` | 260; 273 | **129; 171**, and **127; 165** | Quoting without wordings |
| What is unread, if nothing was ever marked as read | 252 | **129; 161** | One pass in place of three, and a root for each leaf |
| Those changes, in 64 stages | 1,156 | **650; 660** before the order went to the disk | The same as comparing |
| One's own work | 522 | **127; 172** | A mask of one's characters, and deleters on demand |
| 200 collisions of 7,134: the first time; again | 3,900; 2,293 | **2,100; 3,300**, and **1,900; 2,100** | The kept survey, and threads |

Each row's change touches no other row's cause, so each gains that by itself.

- **The past from the present.** A past version's characters, settings and formats were built from nothing. They now start from a clone of the present and undo the edits that differ, unless nothing is nearer. Its text takes 9 ms where it took 91.
- **Deleters on demand** read one chain of the index of deletions for each word that is asked about, and no longer every edit (67 ms, twice for each comparison).
- **Hints** are the first two bytes of every id. A search reads them, and hashes one operation in 65,536: 2.5 ms against 529.
- **The survey** of collisions is kept with the dossier and in its snapshot, so a start need not repeat it (980 ms). After a removal it looks only where verdicts changed: 440 ms against 700, with 20,000 new keystrokes.
- **Reaches.** A sentence that had looked beyond its neighbours was examined again after every keystroke. It now records how far it looked, and a keystroke costs the survey 0.3 to 0.8 ms.
- **Threads.** Four take a first survey from 850 to 325 ms. Describing was first shared out by stretches of places, which took 70% more processor time, since a stretch may begin within the last one's collision. It now goes in two passes that repeat nothing.
- **The index of records** is in the snapshot. Building it made the first save after a start take 70 to 200 ms of processor time, and that save now takes 17 ms from the command line. It adds 140 ms to a dossier's first snapshot.

| Finding an id | 2 million; 20 million | Disk | |
|---|---|---|---|
| Hashing everything | 0.5; 5 s | | Before |
| The same, sixteen runs abreast | 0.1; 1 s, estimated | | Misses at 20 million |
| One byte of each id | | 2.1 MB | Its 8,000 candidates would touch most pages of the history |
| **Two bytes** | 6; 52 ms | 4.3 MB | A load neither reads nor checks them |

With 2,000 documents and 5,000 exhibits, the slowest views were collisions (0.8 to 1.4 s, all in its one busy document), unread changes (0.4 s), and whatever asks the disk about every exhibit (0.25 s).
Before these changes, ten times as many of both made the slowest views at most about ten times as slow.

## Memory and starting

Each leaf of the text's order is now a page of the snapshot, and a load reads only what each adds up to. The snapshot also says which leaf each span is in, and that table is used as it is, where the old one had an entry for each character.
A first pass through the text keeps no leaves. At first no pass did, which doubled the time of unread changes, since those make three passes a stage.

| Old and new in turn, on two cores | 2 million | 20 million |
|---|---|---|
| The engine's tables after a load, MB | 19.3 to 14.4 | |
| The process's own memory with the text shown, MB; an empty peer has 2.5 | 25.1 to 20.4 | 167 to 121 |
| Page faults | 10,000 to 8,800 | 70,800 to 57,200 |
| Start to text, ms: medians of 9, twice; of 5 | 99, 90 to 97, 83 | 493 to 368 |
| The core's part of a catch-up just after a load, ms | 23–30 to 23–29 | |
| The home, MB | 36 to **43** | 264 to **325** |

The program's own file adds 33 to 52 MB to what the system calls resident.

**After a first copy or a long survey** the dossier loads its own new snapshot on another thread, and swaps those tables in if nothing has been added meanwhile. After a survey that takes it from 84 MB to 25, and after replaying 20 million from 429 to 170.

**Pages in memory are 8 kB**, where they were 32. Every view's clone copies the last page of each table, and the hints had put one entry of the cost fuzzer's corpus over its bound: 41,010 steps, from 39,366, against 40,000.

**What it costs.** The disk is a fifth larger. A replay, and so a first copy, takes about 9% longer in three pairs of runs: leaves and a branch's runs are one pointer further away, and each id leaves a hint.

## A first copy on two threads: built, and lost

Reading records and hashing ids is 63% of the dossier's thread in a first copy, and needs only the graph. [The patch](forerunner.patch) reads each pack into a clone of the graph on a pool thread, while the last is stored and decided, and staging swaps that clone in.

| | Wall, s | The receiver's processor time, s |
|---|---|---|
| One thread | 1.86, 2.01, 2.01, 1.93 | 2.3–2.4 |
| Reading ahead, with the changes above | 2.26, 3.12, 2.52, 2.50 | 2.9–3.1 |

It did what it was meant to: the dossier's thread fell to a quarter of the process. But the reader alone then took 93% of what the one thread had. We take the cause to be the caches, since it waits on memory for a third of its time, and now shares
every table with another core and moves between threads. That was not confirmed, and a quiet machine may differ. Huge pages made no difference that the noise left visible.

## What stands in the way

| Target | Measured |
|---|---|
| Listing collisions in 100 ms | The benchmark's first 200 are where hundreds of authors typed at once, and one has 27 wordings of 1,500 characters. They take 1.7 s of processor time, a third of it in asking who had seen what. It needs descriptions that outlive a keystroke, which is unsafe until every read that one makes is recorded; or an editor that asks only for those in view. |
| 300 ms at 20 million | Once each, on four cores: an id 52, an earlier version 230, `status` 295, **`cat` 550, comparing 790, collisions 910, one's own work 1,250, all unread 1,420, the first survey 3,600**. That history is one document of 14 MB, and each of these passes through all of it. A comparison could spell only the text near its changes. |
| A first copy in 0.7 s | The receiver spends 2.3 s here: 15% hashing, 21% on signatures and frames, and most of the rest waiting on memory, with no other function above 7%. Two cores need that halved, and then shared perfectly. |
| Start to text in 40 ms | 10 to 14 ms pass before the API answers, and the text takes 18. The load is flat: checking the pages and the log is a fifth, and page faults a fifth. Checking pages only on first use would fail a request for damage that a load now finds. |
| 25 MB of disk | The log and the checkpoints alone are 22. |
