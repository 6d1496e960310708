# Timings of earlier builds

## Against earlier builds

The builds took turns on one machine, each with its own lab. `e437d16` is a release build, and `0d67e91` had no link-time optimization. Each figure is one run's.

| | The earlier build | `95f388b` | Ratio |
|---|---|---|---|
| Loopback, median of 10, against `e437d16` | 96, 72, 67 ms | 89, 74, 80 ms | 0.93, 1.03, **1.19** |
| The same, worst | 4.4, 4.3, 3.6 s | 126, 123, 121 ms | 0.03 |
| Office, median of 10, against `e437d16` | 232, 195 ms | 204, 200 ms | 0.88, 1.03 |
| The same, worst | 4,585, 200 ms | 216, 211 ms | 0.05, **1.05** |
| First copy, median of 3, against `0d67e91` | 2.85, 2.79 s | 3.34, 3.41 s | **1.2** |
| The same, against one run of `e437d16`, whose history had 3% fewer operations | 2.12 s | | **1.6** |

The catch-ups had typing and the flood, and ours `--source own`. Their machine was slower at the time than that of the loopback row above. The stalls of `e437d16` are gone, but the medians are no better:
in longer turns at about `ffd7a7d`, without link-time optimization, ours were **1.48** of its on loopback and **1.08** on the office link. **A first copy has become slower**, and we have not found why.

Release builds of both also took three turns on a machine of 32 cores, with these four cases side by side on eight cores each. Ratios compare the middle runs.

| Milliseconds, `e437d16` and then `95f388b` | Medians | Worst | A keystroke's p99 |
|---|---|---|---|
| Loopback, 18 trials | 27, 28, 27; 33, 28, 28: 1.05 | 37, 39, 40; 48, 47, 60: **1.23** | 11, 11, 8; 23, 19, 17: **1.77** |
| Office, 16 | 187, 189, 189; 193, 192, 191: 1.02 | 207, 204, 205; 208, 202, 202: 0.99 | 11, 18, 7; 9, 13, 10: 0.91 |
| Office, just started, 10 | 262, 281, 266; 229, 226, 222: 0.85 | 283, 333, 292; 252, 250, 228: 0.86 | 170, 200, 157; 98, 78, 68: 0.46 |
| Start, 5 | 160, 209, 149; 122, 95, 103: 0.65 | 382, 467, 357; 1,433, 1,351, 1,365: **3.6** | |

[The baseline](baseline.md) last took turns with `ddd628a`, before the present admission, format and store. Our medians were then 0.92 of its on loopback, 0.77 on the office link,
0.46 there when just started, and 0.75 at the hotel. [The journal](catch-up.md) has each bottleneck in turn.

## Earlier results

The raw results of [`2ba3e0e`](figures/performance/2ba3e0e.jsonl), of [`ddd628a`](figures/performance/catch-up.jsonl) with [their plot](figures/performance/catch-up.svg), and of getting online
[before](figures/performance/get-online.jsonl) and [just after](figures/performance/get-online-mailbox.jsonl) mailboxes came, are kept as a record.

## Before and after the tree

These are [200 peers on four cores](earlier-scale.md#four-cores), one run each. The old design never recovered, so its last rows are of a collapse and not of rest.
Earlier builds of the tree, which shared their cores with the driver, gave 6 to 12 s for the first row at the lower rate.

| | `--rate 200`: before | [now](figures/scale/four-cores-200.jsonl) | Target | `--rate 600`: before | [now](figures/scale/four-cores-600.jsonl) | Target |
|---|---|---|---|---|---|---|
| Peak: an edit reaches all, p99, from when it was due | 88 s | **5.0 s** | 1.5 | 171 s | **18.1 s** | 5 |
| The same, from when it was saved | 87 s | 4.7 s | | 169 s | 17.5 s | |
| Outage, which has the peak's traffic and no adversary | 61 s | 3.0 s | | 133 s | 6.0 s | |
| Rush | 60 s | 8.6 s | | 64 s | **28.3 s** | 10 |
| The slowest catch-up: peak; rush | 155; 63 s | 5.3; **11.2 s** | 10 | 169; 64 s | **17.2; 31.4 s** | 10 |
| Processor time for a delivery, at the peak | 2.05 ms | **2.0 ms** | 0.8 | 0.70 ms | **0.69 ms** | 0.4 |
| Copies of an edit: peak; rush | 2.2; 2.2 | **1.8; 2.1** | 1.3; 2 | 2.0; 2.3 | **1.6; 2.0** | 1.3; 2 |
| A peer while nobody types: of a core; packets a second | 2.0%; 55 | **0.5%**; 9 | 0.2% | 2.0%; 74 | **0.7%**; 12 | 0.2% |
| Dossiers with one digest at the end | 1 of 16 | all | all | 1 of 16 | all | all |

These are [300 peers on eight](earlier-scale.md#three-hundred-at-once). The second column is of an easier test, which has been withdrawn: the emulated network ran at a higher priority than the peers.
Three more runs of the duel then took 4.2 to 7.5 s.

| After | Before | With a favoured emulator | Received by each | Target |
|---|---|---|---|---|
| A duel | not in 30 s | 5.3 s | **186 kB** | 10 s, 50 kB |
| A different fork shown to each | not run | **23 s, and 29 s** | 700 kB | 10 s |
| 1,500 revocations and re-grants that four have heard of | not run | **not in 30 s** | 5.3 MB by then | 10 s |

## Once connected, at 95f388b

These are of `catch-up --flood --typing 20`: both users type, and a member floods both with junk. The laptop's side is timed as its user's own work and as having come from a colleague.
The floor is two round trips, the packs on the wire, one hash an operation and one fsync.

| Link | Trials of each | Own work: median, p99 | A colleague's | Target | Floor | Keystroke to durable: median, p99 |
|---|---|---|---|---|---|---|
| Loopback | 50 | 50, 70 ms | 48, 76 ms | twice the median | 3 ms | 5.1, **22 ms** |
| Office | 100 | 204, **233 ms** | 204, **219 ms** | 200 ms | 168 ms | 3.8, **17 ms** |
| Office, just started (`--cold`) | 50 | 238, 261 ms | 240, 268 ms | 280 ms | 168 ms | 5.9, **103 ms** |
| Hotel | 100 | 377, 525 ms | 378, **628 ms**; 914 at worst | 0.55 s | 365 ms | 3.5, **12 ms** |
| Hotel, just started | 30 | 397, 411 ms | 399, 416 ms | 0.65 s | 365 ms | 3.6, **95 ms** |
| Field | 20 | 2.4, 3.6 s | 2.4, 3.3 s | 5 s at worst | 2.2 s | 3.1, **6.3 ms** |

- **Office** is two round trips and the peers' own work, so it follows the machine.
- **Hotel.** About one trial in fifteen [loses a packet](lost-packets.md), which costs a round trip. The flood's first burst on each new connection can add a queue or a second loss.
  The 60 trials just after starting were probably lucky: the worst of 80 at `8c15cb4` took 596 ms.
- **Field.** The target is not assured by so few trials. A second run, which we stopped after 27, had a worst of 3.7 s. Of 80 trials at `8c15cb4` on a history of 200,000, three took **5.2 to 5.9 s**.
- **A keystroke's** target is one fsync and 3 ms. Just after starting, it waits for the dossier to load.

The targets are meant for the worst shape of ordinary typing, and the rows above are of the standard one. These are the others on the office link, with ten trials of each source, and the worse of the two.

| `--shape` | `chain` | `one-spot` | `wide` | `pastes` | `forked-long-ago`, which takes two rounds |
|---|---|---|---|---|---|
| Median | 198 ms | 207 ms | 214 ms | 292 ms | 384 ms |
| Worst (target: 200 ms) | **211 ms** | **228 ms** | **237 ms** | **471 ms** | **480 ms** |

The other shapes were not timed on the slower links, or just after starting, so the targets that are met there are met only in the standard shape.

## Getting online, at 95f388b

With `--favour-hubs`, 105 trials with one colleague online had a median of 0.90 s, a p99 of 1.13 and a worst of 1.18. Sixteen with 30 online had a median of 1.00 and a worst of 1.24.
With 270 online, the benchmark as first written finished no trial within 30 s.

## One hub, at 2ba3e0e

Another machine carried 80,000 packets a second, and 60,000 beside 100 strangers, but that was [a different relay](hubs.md).
