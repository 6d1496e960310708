# Benchmarks for the work on speed

## The problem

A pair of laptops meets its target, but a person has two dozen dossiers and one line. Several waits had never been timed, and a hub's mailboxes had never been loaded. We built the benchmarks before
any of the work, so that they could not be shaped to it. [PERFORMANCE.md](../docs/PERFORMANCE.md#a-whole-laptop) has the figures.

## The whole laptop

| Question | Choice | Why, and what lost |
|---|---|---|
| The line | Network namespaces, with the laptop behind one router | The emulator on loopback only offers a delay, and peers can find their way round it. Each trial checks that the router's own count covers all that the peer says it heard, that the line had room for it, and that no path went round the hub. |
| Bytes | That count, both ways | It includes headers, handshakes, and dials to the stale addresses of members who are offline. So it is larger than the peer's own count. |
| The clock | From before the program starts until the text has been read through the API, and equals the generator's | Holding the operations is not reading them. Every dossier's digest is checked afterwards. |
| Cold | A new process, a new router, and the home dropped from the file cache | A snapshot that is read by the page would otherwise look better than it is. The colleagues' dossiers are open, as they have just been written in. |
| Sizes | The fleet's powers of rank, each times a random 0.6 to 1.4, from a fresh seed | Nothing can be tuned to one shape. The 300,000 keystrokes are in all dossiers together, and about a quarter are in the one on screen. |
| Reuse | Histories and snapshots are made once. A town then plays ten absences in turn, each with a fresh backlog. | Restoring the laptop's home for each trial would be cheaper, but a peer notices a restore, and its colleagues would remember a later state. That would punish exactly the designs that send less to someone met before. |
| The absence | Each evening the laptop is online, loses its line, and takes 300 edits through the API. It is then stopped, or frozen as by a lid. | Work that was imported under her key would look like another home's. |
| Watching | The list of dossiers, every 20 ms from the start | The list used to wait for each dossier's thread, and to interrupt its packs. It now gives what each has last published, with a count of members, which shows when a removal is enforced. |

We guessed that 100 trials would fit in ten minutes. With the set-up, two towns at once gave 28 where colleagues are dialled, and 4 through a hub. We did not time the parts of the set-up.
A p99 needs about half an hour on ten cores for the first, and much longer for the second. A debug build with only 100,000 edits in the largest dossier already took 6 s through a hub, against 0.6 s dialled, so size is not the only cause there.

## The others

- **A slow disk** is a shim of its own that makes each sync last at least so long. The shim for power cuts takes notes on every write, which would have been timed too. `catch-up` and `fleet` take `--sync-ms`.
- **A colleague met before.** `catch-up` always reused a pair for ten trials. It now reports the first meeting apart. Among 3,000 authors the first took 125 kB and the later ones 528, which we did not expect and have not explained.
- **`views`** takes its list from the API's description, so a new view cannot be forgotten, and it prints those that it left out. It checks the text and the digest; the other answers must only succeed.
- **`quiet`** exists because the fleet's figures for a delivery and for rest come from phases with adversaries, or after a collapse. It has one dossier and no adversary, so its 2.8 ms cannot be compared with a fleet's.
- **`hub-mail`** plays laptops at the level of requests, since 20,000 real peers do not fit on one machine. Each visit is timed from when it was due, and every acknowledged parcel must be collected afterwards.
  It measures the hub alone: how often real laptops post and poll is an input (`--posts`, `--poll-s`), to be taken from `fleet --hub`. Each laptop holds several open files, so 10,000 need a higher limit than our machine had.
- **3,000 dossiers** have no figure. `idle` prepares its homes by opening a hundred dossiers at a time and restarting, and in both runs a peer then took over 30 s to shut down. [That has since been fixed](bugs/hundreds_of_dossiers_catch_up_slowly.md).
