# Opening a dossier, and holding it open

Opening decides how soon a laptop that has just started can catch up. It took 120 ms, and 280 once [records and marks](collisions.md) came
with the typing. [Recomputing ids](hashes.md) took the disk out of it. The rest was found with `perf` and `heaptrack` on a real peer.

| Bottleneck | How much | What was done |
|---|---|---|
| Indexing every record by its colleague's key | Over a quarter of the time, and 10.8 MB | A branch's index is built when it is first asked, and is keyed by a number. A dossier that opens only to sync builds none; the first `status` or edit pays instead. |
| Characters as UTF-32, and the leaf of each as four bytes | 6.8 MB each | `Packed`, whose pages are as narrow as their largest number: one byte for most text, and two for a leaf |
| Filling in those leaves | 6% of the time, as each write to a shared page waited for the last | They go to a plain array, which is packed afterwards |
| Spelling the text | 9% | A stretch of ASCII is copied whole |

The memory that an open dossier allocates fell from 64 to 46 MB by these. The last two rows were not timed apart from the rest.

| Alternating with `f1b27b5`, on an idle machine | Before | Now | Ratio | Target |
|---|---|---|---|---|
| Start to readable text, three medians of 11 | 260–295 ms | 154–163 ms | 0.56 | 25 ms |
| Catching up just after a start, office link, median and worst of 10 | 380, 424 ms | 245, 281 ms | 0.64 | p99 280 ms, with typing and a flood, which this lacks |

## A snapshot of the tables themselves

A load still added each of 220,000 runs to the graph as if it were new, and then visited them all three more times, to index, count and show
them. Those were two thirds of it. Records of what was seen, which almost nothing reads again, took 7.6 MB and two allocations each.

| Option | Why not, or why |
|---|---|
| Read pages from the disk when they are needed, each under its own checksum | It is the only design that could meet the targets for memory and for 20 million operations. But any read of a table could then fail, even in a roll-back, and a catch-up links about a thousand scattered places: [ids on disk](hashes.md#earlier-all-or-nothing) took a start with a cold cache from 230 to 644 ms. The log must still be read to find damage. Not built. |
| Keep every table as bytes, and decode a page when it is touched | Those thousand links touch nearly every page of runs and of the order, so the cost would move from opening into the catch-up. Not built. |
| Cache the text, and show it first | It would need its own proof that the log and the verdicts are the same, and would make nothing editable or synced sooner. |
| **Write the tables, and leave only the seldom-read ones as bytes** | The runs are decoded in one pass. Records and deletions stay encoded, 32 to a page (`archive.rs`), however the dossier was loaded. The ids stay in the buffer that they were read into. |

The snapshot now says which edits counted, which we had avoided. It is not believed: a load decides the roster and each branch's windows again, which visits no edit, and
flips what differs, as it would for a revocation. A test stores wrong verdicts, and reads the right text.

These took turns on a quiet machine. Both builds were optimized but not at link time, which makes them about twice as slow as a release.

| | `0d67e91` | Now | Ratio |
|---|---|---|---|
| Start to readable text, three medians of 11 | 291–293 ms | 138–142 ms | 0.48 |
| **The same with no snapshot** | 2.1–2.2 s | **2.6–2.8 s** | **1.2** |
| Memory of the process, the most of any start; at its peak | 82; 100 MB | 77; 79 MB | 0.94; 0.79 |
| Of that, allocated after a start from a snapshot | 50 MB | 40 MB | 0.81 |
| **Disk** | 23.1 MB | **25.5 MB** | **1.1** |
| A warm catch-up over loopback, one median of 15 | 50 ms | 47 ms | 0.95 |
| 22 dossiers: one run, and then four | 5.2 s, 436 MB | 2.9–3.1 s, 277–342 MB | 0.55–0.60, 0.64–0.78 |

We have not found why a replay is slower: other changes to the engine came with this one. In a release build, a file becomes text in [86–120 ms](rivals.md) on
the same machine, and the first keystroke takes 9–38 more.

**Wrong guesses.** Page faults are a fifth of a start, but none of four settings of the allocator, huge pages among them, moved it by more than the noise. Spelling the
text spent 12 ms in checking that each stretch is ASCII. Without the check the copy took as long, and so did a copy of fixed length with no branch. Both were taken out again.

## When a snapshot is taken

It waited for a pause of two seconds, which a busy dossier never has, so a crash replayed everything since it was opened. Beyond 250,000 operations
it now waits for none. That exposed an older fault: the thread that wrote it was not waited for, so a peer that shut down meanwhile lost the snapshot, and believed it
saved. A run of 22 dossiers took 9.9 s, with several replayed. Closing now waits for that thread.

## Many dossiers at once

A laptop that was behind on 22 dossiers opened them all, for 4.9 s and 2.1 GB. Now a dossier that a stream opens takes a *lease* on room for
ten million operations (`node/dossier/lease.rs`), and while others wait for room it closes as soon as it is in sync. One run took **3.2 s and
436 MB**, against targets of 2 s and 300 MB, and the dossier in use took 0.42 s.

The bound gives way to time, in three ways. No stream waits more than 3 s, so that no removal is held up by a slow link or a member who
never finishes. A lease lapses after as long. And a dossier that is needed again within two minutes takes none, or a colleague's
typing would load it for every keystroke. That run was longer than 3 s, so its last dossiers probably opened together, which would explain the peak.

## What is left

- **Readable in 25 ms and editable in 70** are missed. Of a load, a half is decoding, a quarter is reading and decrypting 17 MB, and the rest is the log. Then spelling the text takes about 17 ms.
- **Memory** is about 37 MB beyond an idle peer's, by subtraction, against 30: ids 9.6 MB, runs 8, the order 7, the text 1.7. A walk through the whole history decodes the records, and they stay decoded.
- **Opening grows with the history.** At 20 million operations it took 1.8 s, 13 times as long as at 2 million, against a target of 2. A warm catch-up took 94 ms against 53, which is within it. Each is one run of five or six trials,
  and the longer history shared its machine.
- **Closed dossiers are still loaded whole to sync**, since checking a pack needs the ids of whatever it links. With 22 the two cores are busy loading.
- The history with every keystroke in a new place was not measured again. Generating 400,000 such keystrokes did not finish in five minutes.
