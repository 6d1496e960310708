# Views

**A clone of a dossier shares its memory with the original, and every view is worked out from a clone on another thread.**

## The problem

Four attacks had one outcome: a request to the local API took most of a minute, and a keystroke waited behind it.

| Attack | Cause | Now |
|---|---|---|
| 52 kB of excluded names made `/excluded` take 46 s | The name in force was sought among the excluded ones, once for each passage | Only settings that take effect are indexed. 176,000 names behind as many passages take 1.0 s. |
| The same made `/comments` slow, which every open editor asks for by itself | The same | The same |
| After an appointed admin's `revoke --since`, `/excluded` took 47 s | Each reason walked the past of the appointment | The walk is kept. 44,000 passages take 0.1 s. |
| 39 kB made `log` print gigabytes in 1.1 GB of memory | One large `after` was shared by every edit, and the log went 500 lines at a time | Each link of each edit is charged, and the log goes 256 KiB at a time. It still prints every link. |

Mending those was not enough. An editor can have 48 MiB accepted, and a view that is perfectly linear then takes seconds.
A save must take less than 50 ms.

## The options

Only the last was built. The others were ruled out on paper, so their figures are estimates.

| Option | Why not |
|---|---|
| Bounded pages | A digest, a search and an old version have no pages, and the first page of anything sorted needs all of it |
| Slices of work, with saves between them | Every view, present and future, must be written to stop and resume on a dossier that has changed meanwhile. One that forgets holds up saves again. |
| A deep copy for each view, as `log` made | The copy is made on the dossier's thread, and is 100 MB for the standard dossier |
| A second replica for reading | Twice the memory, and a load before the first view |
| **Copy on write** | Chosen. A view is plain code over `&Dossier`, and cannot hold up a save however badly it is written. |

The large arrays are in pages of 32 KiB behind reference counts (`paged.rs`), and the large maps are `imbl`'s. That crate is
under the Mozilla Public License, which binds only its own files. A clone costs a pointer for each page, and some small
tables that follow the numbers of branches and of permission operations.

I expected the extra indirection to slow the engine. `tideline-lab bench apply`, three runs before and three after on a
machine with twice as many busy threads as cores, could not settle it. With runs of 20 keystrokes it took 627, 802 and
663 ms before, and 623, 896 and 702 after. With single keystrokes it took 4.8, 4.2 and 4.8 s before, and 4.0, 7.9 and 6.6
after. **That needs a quiet machine.** Peak memory was the same, or 5% less.

## What had to stay on the dossier's thread

- **Finding a document by name** listed them all, and is on the path of a save. There is now a directory, which also finds
  `notes (7)` without numbering the rest.
- **The editor's socket** signs on that thread. Its first text, long news and marks are handed off, and the marks are worked
  out while edits go on being saved.
- **Lists that the editor fetches by itself** take a limit, which is shared among authors, so a flood pushes out only its own.
- **Excluded passages** cost what an author mentions rather than a walk through all the text, and come a thousand at a time.
  A thousand puppets can still each delete the whole text, so one request reads four times the text at most, and names the
  authors whom it left out.
- **`status`** counts collisions and passages only when asked to, because outside programs poll it.

## Measured

`tideline-cost-fuzzer saves NAME --scale N` saves a keystroke every 20 ms while two clients ask for every view in turn. Each
row is one run by the clock, on the same busy machine. The history includes honest work that grows with the scale.

| Attack | Operations | Saves, p99 | Slowest | Slowest view |
|---|---|---|---|---|
| 19 MB of pastes | 8,700 | 15 ms | 43 ms | own work, 0.8 s |
| A million scattered keystrokes | 2.2 million | 11 ms | 36 ms | `log`, 10 s |
| The same, excluded | 2.2 million | 14 ms | 43 ms | `log`, 8 s; `/excluded`, 6.4 s |
| 180,000 documents of one name | 395,000 | 10 ms | 14 ms | `log`, 1.4 s |
| 90,000 comments and as many replies | 288,000 | 6 ms | 11 ms | comments, 1.5 s |
| 150,000 excluded settings | 260,000 | 9 ms | 20 ms | `log`, 1.3 s |
| 2,000 forks that collide | 105,000 | 12 ms | 52 ms | `log`, 0.5 s |

In an earlier set of runs, with more else going on, the worst p99 was 30 ms.

## What still holds up a save

Things that the user asked for, once: signing a permission operation, which walks its past; a revocation that flips a million
verdicts; and a large restoration. An admin can also [make serving slow](cost-fuzzer.md#the-worst-that-remains).
