# The first runs of the fleet

The whole cooperative has been run once: **40,000 real peers and 3,000 dossiers**, 73,632 replicas holding 21 billion
operations, on 100 machines at three sites. Through attacks, power cuts, a split and 318 duels it **kept every promise but the
ten seconds**, which it [missed in four phases](#the-ten-seconds): on waking, at the peak, in the outage and in the rush.
None of 103,399 acknowledged edits was lost, and every dossier ended with one digest. That was before quotas, the access roster, hubs
and [the tree](spreading.md), and it has not been repeated. Today's design has been run only [on four cores](earlier-scale.md#four-cores), and [as 300 peers on eight](earlier-scale.md#three-hundred-at-once).

It **missed most targets of speed**, at the peak by far: an edit took 27 s at p99 to reach everyone, against 1 s. The
run was planned for 2,048 cores, only 800 could be had, and at the peak they were full. A fifth of the cooperative, with
the planned share of a core for each peer, missed that target by a tenth, and met the others but for the copies sent in
a rush. That the whole would do as well with as much is an extrapolation, from [a peer's flat cost](#a-peers-cost) and
from a run of the busiest dossier alone at its full traffic.

## What was run before the tree

Except on the one machine, there were three sites, 80, 80 and 120 ms apart. Each run's full report is in [scale/](figures/scale).
A *promise* here is: every replica accounted for; no peer died or refused its user; no acknowledged edit lost or wrongly
hidden; one digest for each dossier; and exactly the removed, and one side of each duel, out. Time is not among them. The report now
also requires that it is the rule's loser of each duel who is out, and that excluded edits are hidden. **These runs were not held to
those two.**

| Peers | Machines × cores | Replicas | Operations in them | Real faults | Promises | Peak: an edit reaches all, p99 |
|---|---|---|---|---|---|---|
| [400](figures/scale/400-one-machine.jsonl) | 1, shared | 659 | 30 million | | kept | 0.17 s |
| [340](figures/scale/busy-six-partners.jsonl), with the busiest dossier's traffic | 9 × 8 | 327 | 596 million | | kept | 0.87 s |
| [1,400](figures/scale/1400-six-partners.jsonl) | 9 × 8 | 3,162 | 881 million | | kept | 0.72 s |
| [1,400](figures/scale/1400-faults.jsonl), four partners | 9 × 8 | 3,157 | 885 million | power, split | kept | 0.54 s |
| [1,400](figures/scale/1400-small-packets.jsonl), 1,500-byte packets | 20 × 4 | 3,157 | 885 million | power, split | kept | 0.82 s |
| [7,800](figures/scale/7800.jsonl) | 100 × 4 | 14,519 | 4.1 billion | power, split | kept | 1.10 s |
| [**40,000**](figures/scale/40000.jsonl) | 100 × 8 | 73,632 | 21.5 billion | power, split | kept | 26.9 s |

The code changed between runs, and [the journal](fleet.md) says how. Its two runs with four partners are in
the same folder. A real power cut drops what was not synced to the disk; without one, the peers are only killed. At
full size, half of each machine's homes had to be on a second disk, which the cut did not touch.

## That fleet against its targets

Misses are in bold. The fleet of 7,800 had 585 dossiers, four of them full, and a fifth of the traffic. The whole had
113 million distinct operations, and its 400 adversaries sent a million hostile items.

| | Target | 40,000: 50 peers a core | 7,800: 19.5 a core |
|---|---|---|---|
| **Morning**, edits saved a minute | 8,000, or a fifth | 8,236 | 1,652 |
| An edit reaches all who are online, p99 | 1 s | **2.67 s** | 0.43 s |
| All enforce a revocation, p99 | 1 s | 0.80 s | 0.18 s |
| The same, if a third withhold it | 3 s | 2.10 s | 0.17 s |
| A returning laptop catches up, p99 | 2 s | **2.01 s** | 1.14 s |
| The same, at worst | 10 s | 9.89 s | 1.44 s |
| Copies of an edit, catching up included | 2 | 1.40 | 1.25 |
| **Peak**, edits saved a minute, with bursts | 96,000, or a fifth | 96,260, **but late: 18 s at p99** | 18,816 |
| An edit reaches all who are online, p99 | 1 s | **26.9 s** | **1.10 s** |
| All enforce a revocation, p99 | 1 s | **24.2 s** | 0.75 s |
| A returning laptop catches up, p99 | 2 s | **18.2 s** | 1.36 s |
| The same, at worst | 10 s | **28.8 s** | 2.70 s |
| Copies of an edit, catching up included | 2 | **2.37** | 1.49 |
| **Faults.** Acknowledged edits lost | none | none of 103,399 | none of 33,307 |
| One digest after a split with duels | 10 s | 4.3 s | 1.5 s |
| 30% reconnect at once, and have caught up | 30 s | **31.9 s** | 7.6 s |
| Copies of an edit meanwhile | 2 | **4.7** | **4.9** |

Catching up is timed from the start of the process. Outside the peak there were only 20 revocations in a phase, or 4 in
the smaller fleet, so their p99 is their worst. When a machine regained power and started all its peers at once, the
last caught up after 19 s, or 9 s in the smaller fleet.

### The ten seconds

Connected peers are promised to agree within ten seconds. These are the seconds that the fleet of 40,000 took, from
[its report](figures/scale/40000.jsonl). The rush is at the brief's ordinary traffic, and there **the median edit took 10 s** to reach everyone.

| Phase | A laptop catches up: median, p99, worst | An edit reaches all who are online: median, p99, worst |
|---|---|---|
| Waking | 0.2, 8.1, **19.1** | nobody types |
| Morning | 0.2, 2.0, 9.9 | 0.3, 2.7, 5.0 |
| Peak | 1.0, **18.2, 28.8** | 8.2, **26.9, 33.3** |
| Withheld | nobody returns | 2.3, 8.7, 9.3 |
| Outage | 4.9, **13.2, 19.1** | 1.9, **13.1, 32.9** |
| Rush | 6.7, **25.0, 31.9** | **10.2, 29.9, 31.2** |

An edit made during the split took up to 24 s, but it could not cross until the split had healed, after which there was one digest in 4.3 s.

### 40,000

![Delays through the morning, with 40,000 peers](figures/scale/40000/delays.svg)
![Processors and memory, with 40,000 peers](figures/scale/40000/load.svg)
![Edits saved and shown, with 40,000 peers](figures/scale/40000/traffic.svg)

In the morning, one collaborator had an edit in 0.16 s at the median and 0.70 s at p99. Of 471,000 arrivals 1,398 took
over a second, and five in six of those were of its first two seconds, when all the adversaries begin at once.

At the peak the median arrival took 2 s, and the slowest peers **did not catch up until the peak was over**: that is the
long slope in the plot. The machines were full, and so was the driver that shares them. Whether the protocol's own
timeouts and budgets also held those peers back was not found out. The fleet recovered by itself each time.

### 7,800

![Delays through the morning, with 7,800 peers](figures/scale/7800/delays.svg)
![Processors and memory, with 7,800 peers](figures/scale/7800/load.svg)

The miss at the peak comes from [three machines that were over 90% busy in the
bursts](fleet.md#the-slowest-machine-is-the-result). One collaborator had an edit in 0.21 s at the median, and
0.58 s at p99.

### The limit

Wherever we found a limit, the machines were full. On 800 cores the whole cooperative's lies between 8,000 and 80,000
edits a minute. With 7,800 all online, twice the peak took the median machine to 80% and the p99 to 4.8 s, and three
times to 89% and 6.7 s. With 1,400, ten times their peak gave 12.8 s. Nothing was lost, and the backlog drained each
time. The limit with a laptop for each peer is not known.

The plots' loads are as the machines saw themselves. These were measured from outside, by their hosts:

| Fleet | Processors, median and busiest machine | Memory likewise, with the page cache |
|---|---|---|
| 1,400 with small packets, peak | 64%, 90% | 24%, 30% |
| 7,800, peak | 51%, 73% | 22%, 33% |
| 40,000, morning | 72%, 84% | 55%, 68% |
| 40,000, peak | 94%, 99% | 54%, 67% |
| 40,000, at the end | 94%, 96% | 65%, 79% |

## A peer's cost

Every fleet has a *yardstick*: the same 30 people, in one dossier of 20,000 operations with an edit a second. This is what
one of them uses, on average, over the morning and the peak.

| Fleet | Of a core | Memory | Sent |
|---|---|---|---|
| 400 | 0.59% | 33.8 MB | 4.6 kB/s |
| 1,400 | 0.67–0.72% | 32.3–33.8 MB | 4.7–4.8 kB/s |
| 7,800 | 0.53% | 32.8 MB | 4.8 kB/s |
| 40,000 | 0.61% | 33.2 MB | 4.9 kB/s |

It is flat because a peer knows nobody outside its own dossiers. There is no directory, and nothing is gossiped further.
