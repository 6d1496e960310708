# The return: an upload that tripled, the peak of memory, and the hub's last byte

All figures are of `bench whole-laptop --seed 1 --jobs 1`, with homes in memory and no link-time optimisation, on five cores of a machine with a load of 50 to 110.
Bytes and memory hold there. Times are up to half as long again as on a quiet machine, and vary by a third. Variants took turns within one town, by a switch that is not committed. Nothing here is a p99.

## The upload that tripled

We suspected spare keys, rolls, cards and offers. It was none of them: the frames that go up are 0.13 MB. The rest was dials to closed laptops.
[One connected member had ceased to count as company](breaking-the-return.md), since he may be the one removed. Half of the benchmark's dossiers have one colleague online, so from 0.5 s they swept their whole rosters.

What he gains by a slow search is what the user writes meanwhile, since her earlier work goes to him either way. So one partner rations the search again, but only in the first 2.5 s, while some catch-up is under way,
and until she signs anything in that dossier. With nothing to fetch, the search is as quick as before. One who draws his catch-up out can put it off for two seconds, or until her first keystroke.

| By itself, at a start | Up, MB | Peak memory, MB |
|---|---|---|
| Before | 1.32, 1.02 | 462, 457 |
| After | 0.26, 0.26 | 399, 411 |

A dial holds about 130 kB, which is why memory fell. Our first rule asked whether every stream had been served, which a parked one has though it is about to wake: two trials in six still sent 0.9 and 1.5 MB.
**The sweep is put off, and not saved.** After a lid, 0.1 to 0.3 MB more go up, probably for the dials that were under way when it closed.

## What the peak is made of

A heap profile of a dialled start, whose process had 412 MB:

| MB | Is |
|---|---|
| 145 | The tables that the 24 loads read |
| 95 | Pages of snapshots that the catch-ups read, and that were never let go |
| 25 | The new work |
| 22 | Dials |
| 10 | SQLite |
| 43 | The program's own file, in this build |
| About 70 | Free space among the allocator's small blocks, and the rest |

Through a hub, what the mailboxes know of each member adds 16. We had guessed that the rest was the allocator's, and that only closing dossiers would help.

| Change | By itself, MB |
|---|---|
| A dossier that is not on screen lets its pages go after a catch-up, and the heap is trimmed | From 399 and 411 to 333 and 347. Most take 2 to 10 ms. |
| The same with no trim | 368 to 475, against 326 to 389: each thread has its own heap, so the next dossier does not reuse the space. |
| The same with no trim and one heap for all threads | 339 and 361, but with half as much processor time again. Not built. |
| The dossier on screen lets its pages go too | Nothing, since the peak has passed by then. Not built. |
| Asking which operations a copy lacks no longer walks the history that it has | That read 140 MB of pages in the evening, which were still there after the lid. With the first row, a lid's peak is 360 to 389, from 476 to 573. |

## The hub's last byte

We sampled the hub's socket every 40 ms. TCP's slow start sends twice what the line carries until it hears of a loss, so **the router drops a hundred packets from about the 550,000th byte**.
The word and the largest backlog are 400 to 570 kB together, and colleagues' handshakes add some 50. If they end before that mark, the last byte comes at 1.4 to 1.65 s. If not, it comes at 1.8 to 2.2.

| Tried | Result |
|---|---|
| **The dossier on screen takes each pack as it comes.** It needed no new message: a page's parcels come last, so its beginning can be read. | Three or four of its five packs are taken before the last byte. From that byte to the text: 0.27, 0.32, 0.39 and 0.41 s, against 0.44, 0.59, 0.70 and 0.82. The first four also had the lower priority that is described below. |
| A receive window of 200 to 260 kB on the link, set in the laptop's kernel | No overshoot, and 510 kB came at 1.73 s, not 1.91. But a chance loss then stops the whole link, and 460 kB came at 1.93. All 24 took no less, and a wide line would suffer. Not built. |

We first meant to cut the reply into pages for the visit. That would have fetched the bare copy of a removal whose pack had yet to come. Taking packs apart from the visit changes nothing that the mailbox records.

## Loads that give way

The thread of the dossier on screen got a third of a core while others loaded. Reading their snapshots at a niceness of 10 ([the patch](loads-give-way.patch)) helped:

| Dialled, mean s | With it | Without |
|---|---|---|
| The largest on screen, 5 trials each | 1.40 | 1.64 |
| Every removal is enforced, 10 each | 0.91 | 1.07 |

It is left out, because a thread cannot get its priority back. On a laptop that is busy with other programs such a load would take ten times as long, though the user or a removal had come to need it.
A second turn for loads that bring a removal gained nothing.

**What was built has a bound.** No other load begins while the screen has a pack in hand, or a removal waits for its load. Each waits 0.4 s at most, and none once the screen has had a partner for 0.6 s.

| Dialled starts, mean s | Before | Built | The same until 1.1 s |
|---|---|---|---|
| The largest on screen, 3 trials each | 1.87 | 1.58 | 1.42 |
| Every removal is enforced, 6 each | 1.15 | 0.90 | 0.92 |
| All 24, 6 each | 2.19 | 2.29 | 2.69 |

## All together

One trial in each cell, the same for both builds, with the largest on screen. The builds ran up to an hour apart.

| Before; after | On screen, s | Removals, s | All 24, s | MB | Peak memory, MB |
|---|---|---|---|---|---|
| Dialled, a start | 2.08; 1.34 | 0.93; 0.87 | 2.31; 1.74 | 2.33; 1.24 | 395; 328 |
| Through a hub, a start | 2.78; 2.19 | 0.88; 0.91 | 3.01; 3.03 | 2.05; 2.09 | 404; 362 |
| Through a hub, a lid | 2.59; 2.10 | 1.12; 0.91 | 3.18; 3.19 | 2.45; 2.34 | 541; 423 |
| Nobody online, after: a start; a lid | 2.11; 1.78 | 0.91; 1.00 | 2.78; 2.98 | 1.80; 2.01 | 352; 408 |

## What stands in the way

| Target | Measured |
|---|---|
| 1 s on screen, dialled | The largest dossier's first pack has come at 0.52 s. Its packs then take 0.21 s of processor time and its text 0.07, beside 23 loads on two cores. |
| 1 s for removals, dialled | A partner sends its notices only after the dossier has loaded and sent its tips, which is a round trip after the load. The worst case is a removal in the largest dossier when that is not on screen. |
| 2 s on screen, through a hub | The drop at 550 kB. The largest backlog is 340 to 520 kB in parcels and 215 to 260 on a stream, since each of its packs names every author in its label and again in its lanes, at 27 bytes. |
| 1.5 MB through a hub | The backlogs are 1.15 to 1.5 MB, for that reason. Word takes 45 kB, colleagues' hellos and tips 120, and her own post 112 bytes for each member after a removal. |
| 250 MB | All 24 are loaded by the time that the first is done, at 1.1 s, and the process then has 290 MB. It needs smaller tables, or leases and [a slower return](backlog.md#what-lost). |
