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

## Many dossiers at once

A laptop that was behind on 22 dossiers opened them all, for 4.9 s and 2.1 GB. Now a dossier that a stream opens takes a *lease* on room for
ten million operations (`node/dossier/lease.rs`), and while others wait for room it closes as soon as it is in sync. One run took **3.2 s and
436 MB**, against targets of 2 s and 300 MB, and the dossier in use took 0.42 s.

The bound gives way to time, in three ways. No stream waits more than 3 s, so that no removal is held up by a slow link or a member who
never finishes. A lease lapses after as long. And a dossier that is needed again within two minutes takes none, or a colleague's
typing would load it for every keystroke. That run was longer than 3 s, so its last dossiers probably opened together, which would explain the peak.

## What is left

- **Readable in 25 ms** needs the text to be cached beside the snapshot, with proof that no verdict has changed. It is not built.
- **Editable in 70 ms** needs the runs, the order and the log to be read on separate threads, or only when asked for. The profile is now flat,
  and a quarter of it is the kernel, mostly giving out pages.
- **Memory**: ids 9.6 MB, runs 8, records and marks 7.6 (two allocations each), the order 7, the text 1.7.
- Keystrokes during a catch-up, and a history of 20 million, were not measured again.
