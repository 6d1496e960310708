# The command line and the local API

## One implementation, with or without a running peer

A command must work whether or not `tideline up` is running, and several may run at once. The options were to write each
command twice, to start a peer in the background on first use, or to send the same HTTP request either way. We took the
last, and built neither of the others: two implementations drift, and a process that nobody asked for is a surprise on a
reporter's laptop. With no peer running, the command takes the home's lock and calls the router in its own process. One
test runs the same 21 mistakes down both paths.

Release build, one shared machine at a load average near 45. Small dossier: median / worst of 60 runs, or 20 for `up`.

| | Through a running peer | On the home itself |
|---|---|---|
| `edit` | 11.5 / 69 ms | 29 / 47 ms (2.5 times) |
| `cat` | 5.0 / 22 ms | 11 / 24 ms (2.3 times) |
| `up`, until its line | | 6 / 12 ms |

Starting the program at all takes 1.9 ms. A peer that has just started is 17 MB resident (2.5 MB private), and 24 MB
(3.6 MB) after 120 commands with its dossier open.

Two million operations by 300 authors, with no running peer, so that each figure includes loading; one run each:

| `status` | `edit` | `revoke --since` (188,621 edits) | `excluded` | `bundle write` | `verify` | `log` (785 MB) |
|---|---|---|---|---|---|---|
| 0.33 s | 0.33 s | 0.42 s | 0.79 s | 0.39 s | 1.2 s | 7.0 s |

## Restoring

Inserting a copy of excluded text is not enough. The passage would still be listed, and could be restored twice; and if
the removal later lapsed, the original would count again beside the copy. So `restore` also deletes the original
characters. That needs no new kind of operation, and undoes itself if the restorer is excluded in turn. The cost is that
the deletion links the excluded edits, which every member must then fetch. Two editors who restore one passage
concurrently still get two copies.

A passage is what would change if one author's excluded edits counted. That leaves out their own typing mistakes, and
also whatever a counted edit deleted, which only `why` still shows.

## Smaller choices

- One `edit` may be a deletion and an insertion. It answers with the first, so that `revoke --since` takes both.
- `log` puts every link in `after`, since the scenario form has no place for anchors. A test plays random quarrels
  through the command line, and the naive model must reach the same verdicts from the log.
- Any editor can rename anyone, so a name is never shown without the start of its key, and a name that is also eight or
  more digits of another key is ambiguous. A short name wins over a prefix, or a dossier called `d` would be ambiguous
  beside one in sixteen others.
- The home is let go while a question waits for its answer.

## A wrong guess

The first demonstration failed its own check. It took `sync` for one exchange, but two running peers stay connected, so
the edit that was meant to be concurrent with the removal had been pushed to the remover before she signed. It now
disconnects them. The power-cut test was checked the other way about: with `fsync` disabled it fails in its first round.
