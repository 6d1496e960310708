# The return through a hub

## The problem

Through a hub the dossier on screen took 2.9 s against a target of 2, and so did the removals, though word of them had come by 1.0 s. The line carried 3.2 MB against 1.5.
A log of every request (`bench whole-laptop --logs FOLDER`, with `TIDELINE_LOG=tideline_node=debug`) showed why:

| Found | Cost |
|---|---|
| **Word was useless in five or six dossiers of six.** A colleague who relays a removal adds its bare copy, with 160 bytes for each tip that it pins. That made the parcel 30 to 100 kB, so it did not come with its label. | A page and a fetch for each gate, after which the same visit fetched the packs that a colleague was bringing |
| Word and page each spelled out the audience | 32 bytes a member, twice: 64 kB for the largest dossier |
| A peek, then a page, then a fetch, each but the first after a load | Three round trips behind other dossiers' bytes |
| Each signature in a parcel came with its key and id | 136 bytes where a stream takes 70 |
| Two colleagues who got the same work at once both left it | The backlog twice, in a third of the dossiers |
| After a lid, the link's return called off the wait for colleagues | The hub and a colleague both sent everything |

We had guessed that word waited for loads. It did not: the loads took 10 to 65 ms.

## What was built

| Change | By itself |
|---|---|
| A long bare copy is a parcel of its own, fetched only if no pack brings its operation | Word is conclusive in six of six, from one or none |
| Audiences as differences | The largest dossier's word is 6 kB, from 38. All 24 take 46 to 55 kB, from 84. |
| The hub begins no long reply while it has word to give | Enforced in 0.84 to 1.0 s, from 1.4 to 2.3. Without it each gap between two short answers was filled with a backlog. |
| The backlog is asked for in the first flight, all or none | A dossier of a million edits is on screen in 1.2 s, from 2.0 to 3.0 |
| Short witnesses in parcels | The largest backlog's packs are 430 kB, from 504 |
| A post of colleagues' work yields to one that came first | About 150 kB a return. With one yield a visit, the short pack that begins a backlog used it up. |
| Dossiers with news load while their backlogs are on the line; the screen's reply has four fifths of the line, where it had half | Not timed alone |

`bench whole-laptop --seed 1 --trials 4 --jobs 1`, on five cores of a machine with a load of 60 to 190, with homes in memory and no link-time optimisation. The trials are a start and a lid with the largest dossier on screen, then with a smaller.
They give no p99, and the last row of changes came after them.

| Through a hub | Before | After | Target | Limit |
|---|---|---|---|---|
| On screen, s | 2.1, 4.1, 2.0, 3.0 | **2.5, 2.5**, 1.3, 1.2 | 2 | 1.25 |
| Every removal is enforced, s | 2.3, 3.0, 2.0, 3.1 | 0.86, 0.95, 0.95, 0.86 | 2 | 0.75 |
| All 24, s | 3.1, 4.1, 3.1, 3.6 | 3.0, **3.4, 3.2, 3.1** | 3 | 1.75 |
| The line, MB | 2.2, 3.6, 2.2, 3.1 | **2.2, 2.5, 2.0, 2.0** | 1.5 | 0.7 |
| Peak memory, MB | 437, 574, 460, 516 | **441, 575, 453, 501** | 250 | |

| With nobody online | Before | After, with the smaller room of the trial below |
|---|---|---|
| On screen, s | 2.7, 2.8, 2.4, 2.1 | **3.2**, 1.9, 1.2, 1.2. In the first the backlog had been left twice, and so was not short. |
| Every removal is enforced, s | 3.5, 3.1, 3.1, 3.3 | 0.86, 0.91, 0.88, 0.87 |
| The line, MB | 3.1, 3.1, 2.4, 2.4 | **2.1, 2.1, 1.5, 1.6** |

In a start, the laptop waits for its line until 1.9 s, with its cores nearly idle. It then computes on both for 2.3 s in all, of which 0.7 is the kernel's, and the last dossiers are the small ones whose backlogs came last.

## What lost

**The colleague first.** We also built the other choice: give up the backlog as soon as the roll shows a colleague ([the patch](colleague-first.patch)). Both had conclusive word.

| Four trials each: a start and a lid with the largest on screen, then with a smaller | On screen, s | All, s | MB |
|---|---|---|---|
| From the hub | 2.5, 2.5, 1.3, 1.2 | 3.0, 3.4, 3.2, 3.1 | 2.2, 2.5, 2.0, 2.0 |
| From a colleague, through the hub | 2.7, 2.9, 1.8, 2.1 | 2.8, 3.5, 2.7, 3.2 | 1.7, 3.3, 1.6, 2.4 |

A colleague's packs are a third shorter, but the first came at 1.96 s: the roll, a handshake, tips and a clearance each take a round trip of 230 ms. And the hub's way is the only one when nobody is online.
A mailbox with over 64 parcels is still left to a colleague.

**Closing dossiers sooner.** With room for 6 million operations in place of 20, all 24 took 3.2 to 4.8 s, with 100 more syncs, and the peak was still 359 to 646 MB. When the largest closed, the process went from 259 MB to 249:
its small blocks stay in the allocator's heap until they are trimmed, ten seconds later. Closing also rewrites a snapshot that is 30,000 operations behind, which for that dossier is 121 MB.

**Short names in parcels** would save 19 bytes for each lane, about 120 kB. But an author can make two forks that share a short name, and a parcel cannot be asked for again in full within the visit.
Short witnesses are safe because each is sought along a lane that has a full name.

## Her work that did not arrive

The first trial with nobody online had failed so, on an older build. We could not make it happen again. The benchmark now stops her laptop as soon as its dossiers are right, and only then wakes the colleagues, so her work must be at the hub.
Reading found one way for it not to be: a visit that ended unfinished called for the next only after it had let go of the mailbox, and a peer that was shutting down looked in between, and saw nothing due. That is closed.
A peer also gives its last posts only three seconds. In neither case is anything lost: the work is on her disk, is not called left, and goes at her next start.

## What stands in the way

| Target | Measured |
|---|---|
| 2 s on screen, for ten million edits | Its backlog is 460 kB, and TCP's slow start brings the last byte at 1.46 s at best. Only then is it opened and taken, in 0.4 s. Colleagues' handshakes and unasked tips share the line. Taking each pack as it comes would gain 0.25 s, and needs a reply that can be read in parts. |
| 1.5 MB | The backlogs are 1.2 MB, of which about 270 kB are names of 27 bytes, in lanes and in labels. Her own post after a removal wraps a key for everyone, at 112 bytes each. Colleagues add 300 kB of handshakes and tips. |
| 250 MB | An open dossier takes about 15 bytes for each edit, and all 22 million are open at once. Closing them in turn needs a trim at each closing and a snapshot that is added to, or it costs a second. |
| A mailbox of thousands of small posts | The benchmark's backlogs are left in a few posts. Each further parcel takes some 800 bytes (estimated), and every label is still read, after the return if a colleague is there. A reader could skip them only on one member's word that a later pack has all their work. |

## On a quiet machine

`bench whole-laptop --seed 730119`, with `dd7fceab` and `8db06d43` in turn on 32 cores. The dialled case had 12 trials each, in three runs, and the hub's 4, in one. These are of all the changes between the two together.

| Median; worst | On screen, s | All 24, s | Removals, s | MB | Peak memory, MB |
|---|---|---|---|---|---|
| Dialled, before | 0.86; 1.14 | 1.65; 1.90 | 0.73; 0.95 | 1.29; 1.51 | 424; 534 |
| Dialled, after | 0.85; 1.18 | 1.64; 1.80 | 0.78; 1.14 | **1.76; 2.08** | 409; 521 |
| Hub, before | 2.87; 3.17 | 3.63; 3.93 | 2.81; 3.39 | 3.15; 3.50 | 510; 574 |
| Hub, after | 2.04; 2.25 | 2.78; 2.96 | 0.95; 1.02 | 2.11; 2.32 | 476; 538 |

**A dialled return now sends three times as much**, 0.71 MB for 0.24, in every trial. [The next page](after-the-backlog.md) has the cause.
