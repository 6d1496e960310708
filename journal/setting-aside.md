# Removal ends the cost

## The problem

An editor can have 48 MiB of edits accepted before anyone objects. `revoke --since`, or a concurrent revocation, excludes
them, but excluded work is never destroyed, so every peer went on loading it for ever. After the removal and a restart, loading,
memory and a catch-up should be within 1.5 times those of peace. The work must still be readable, and must count again if the revocation lapses.

## The options

Only the last was built; the others were given up on paper.

| Option | Why not |
|---|---|
| Skip the junk's blocks when loading | Relayed packs and joined blocks mix authors. And the snapshot numbers operations by arrival, so it would have to be made afresh anyway. |
| Keep a modest part of each person's junk loaded | A cut in the middle of a branch needs a signature there. All or nothing for each sponsor needs none but the one at the end of what counts. |
| Rewrite the log, and swap the smaller dossier into memory | Every handle changes, so each stream and each open editor must start again, at the moment of a removal, with people typing. |
| **Rewrite the log, and leave memory alone** | Blocks name operations by author and position, not by handle. So blocks that are made from the larger graph are good in the smaller log. |

The last was a late thought, and it removed most of the design. Its price is that memory is freed only when the dossier is
next closed. A later block may also build on what was set aside, as when someone restores it. Nothing looks for that: the
next load finds the block stranded, brings the packs back, and rewrites the log.

The junk goes to a second log, as packs with no ids. Reading it (`excluded`, `log`, `why`, `verify`, a bundle) adds those to a
*copy* of the dossier, on another thread. A small manifest says whose it is and on what grounds it is excluded: which revocations of
its authors stand, by whose authority, and which grants to them had passed. If those grounds change it is brought back at once.

## Measurements

`tideline-lab bench removal --seed 1 --trials 9`. Two real peers hold 2 million operations and 48 MiB of junk, hear of the
removal, and are killed five seconds later. The machine had over twice as many busy threads as cores, so times are
noisy, and peace happened to be the slowest. Memory and bytes are not affected by that.

| | Load | Peak memory | Catch-up of 20,000 | Its bytes | Saves meanwhile, p99 / worst |
|---|---|---|---|---|---|
| Peace | 302 ms | 129.0 MB | 60 ms | 99.0 kB | 18 / 29 ms |
| Pastes | 232 | 129.3 | 40 | 99.2 | 20 / 33 |
| A million keystrokes | 215 | 129.4 | 35 | 99.1 | 16 / 37 |
| 2,048 forks | 236 | 129.1 | 56 | 99.4 | 14 / 22 |

With `--kill-after-s 0.01` the kill comes before the rewrite, which shows what the junk costs otherwise: loads of 1.2, 1.6
and 1.5 s, and 327, 349 and 165 MB, beside 0.23 s and 129 MB in peace. The rewrite then follows that load.

Preparing the new log takes 1.4 to 1.8 s of another thread's processor. Installing it takes 4 to 12 ms of the dossier's own, and
waits for the disk: 13 to 85 ms in all on a still busier machine, where the worst save in peace took 90.
Snapshots are now made on another thread too. Joining small blocks took at most 5 ms of processor a step.

## Wrong guesses

- **"It is in the manifest, so it is out of the log."** A colleague who has not heard of the removal sends the junk again as
  work that counts, and that must be taken. So can a bundle, and a crash before the log is replaced leaves the same state. Three
  tests failed on this. A division now reads the earlier packs too, so each operation is stored once.
- **"Leave out of the new packs whatever the earlier ones have in their past."** That past includes operations that were in the log
  then and are leaving it now. They would have been in neither. This was caught by reading, before it ran.
- **"Blocks from the larger graph are good in the smaller log."** Not at first. A block named the text that it built on by counting back from the
  end of that author's branch, which was junk. [A review](hostile-reviews.md#the-store-and-setting-aside) found it.
- **The first benchmark flattered the result**: its peaceful peer had no snapshot, and the rewrite makes one.

## Limits

- A kill within a second or two of the removal leaves one more slow load.
- Junk that something counted builds on stays loaded, with its past. So does that of someone who can still contest their removal.
- Up to 6 MiB, 64 branches and 1,024 permission operations for each removed person stay loaded. In a small dossier that is more
  than half as much again.
- Bringing it back, when a revocation lapses or someone restores it, holds up the dossier for as long as it takes to verify.
- The disk holds the old log and the new for a moment. In a large dossier, junk within an allowance
  [therefore waits](audit.md#the-second-round) until closing or the next opening, and a kill leaves one more slow load.
