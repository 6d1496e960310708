# A late thread does less

## The problem

At the peak of [the run of 40,000](where-the-time-goes.md), a tenth of the busiest dossier's saves took over 57 s, and an edit reached all in 141 s at p99. We guessed that all the full dossiers' threads
had fallen behind. The records say otherwise. Of that dossier's seven busiest authors, six had a median save of 9 to 23 ms. The seventh, its founder, had 52 s. In a dossier with under one edit a second, an author had 48 s.
**The slow saves were on about seven machines of 125,** from which the hosts stole 25 to 63% of the time, and which had none to spare. A thread there got a few hundredths of a core, needed more, and had no way to need less.
An edit has reached all only when it has reached those, too.

## The same on one machine

`tideline-lab fleet --seed 5 --people 62 --yardstick 2 --dossiers 1 --full 1 --collaborators 60 --absent 240 --rate 930 --pace 0.5 --sync-ms 4`, with two hubs that begin empty.
That is the busiest dossier: two million operations by 300 members, and 155 to 310 edits a second at the peak. A tunnel adds 90 ms to each round trip. The peers have four cores, but **six are starved**:
they run at `nice 15` beside a busy loop, which gives each thread about 25 ms a second. The homes are in memory.

With the founder starved too, his median save took 119 s, and a removal 220 s. So that is the failure of the 40,000.

A thread's *timesheet* and a profile then showed where the time went. The shares are of all the peers' processor time.

| | Peak, % | Rush, % | Why |
|---|---|---|---|
| Visits to hubs | 15 | 60 | Everyone reads every label, and finds each operation that it names. A first copy names 100,000. |
| The past of a revocation | 11 | 2 | The whole history was walked for each session with the person removed, in one job |
| Saves | 12 | 2 | Two thirds is the index of what authors had seen, which a first save builds in 70 to 200 ms |
| Colleagues' packs | 9 | 3 | About 40 µs an edit. A starved thread could afford that. |
| Sending | 10 | 6 | It relayed like any other |

On a starved thread a sync took some 45 ms, since it must win the processor again after each.

## What was changed

| Change | By itself |
|---|---|
| The user's waiting edits are saved with one write. The dossier is put back if that fails. | A founder who is not starved: median save 762 and 2,965 ms, and then 18 |
| Only one turn for those is queued at a time, and a long turn of the user's earns the network as long | A starved founder's removal: 60 s, and then 6.6 |
| Waiting packs are staged as one batch. A pack of up to 32 kB no longer holds up its stream's next. | Not measured alone |
| A thread that is [behind](../docs/PROTOCOL.md#staying-in-step) becomes a leaf, rests, and rations its callers | In the simulator it relays nothing, and gets at most 5 packs where others get 12 or more |
| Visits are chores, with a quarter of a busy thread. Long pages are looked up on another. | With the row above: a starved thread that does not type went from never idle at the peak to idle most of the time |
| A revocation's past is not walked where all that had arrived is in it, and is remembered | From 11% to under 1% |
| A push no longer waits longer on a late machine | Among 200 on four cores, the peak's median 2.4 s, and then 1.3. A third run, with a profiler, had 3.0. |
| A removal's records are synced two at a time, and a save goes ahead of its anchor | Not measured. They took 70 and 40 ms with 4 ms syncs, which is the slowest save of a catch-up. |

Every figure is of one run, on a machine with three to four times as much to compile as it had cores, so times vary by half. The column "after" lacks the last two rows, and has [the work on late hubs](hub-link.md) too.

| Seconds, with six starved | Before, twice | After |
|---|---|---|
| An edit reaches all, p99: morning | 5.3; 15.9 | 4.6 |
| Peak | 21.9; 20.5 | **12.8** |
| Outage, which has the peak's traffic and no removal | 20.2; 15.0 | 2.3 |
| A removal at the peak, at worst | 9.6; 18.1 | **7.8** |
| The rush, at worst | over 33, twice | **16.7** |
| One digest at the end | no, twice | yes |

| With the founder starved too | Before | After |
|---|---|---|
| His save, median | 119 | **40** |
| A removal at the peak, at worst | 220 | **6.6** |
| One digest at the end | no | **no** |

## Wrong turns

- **Writing behind the log's back,** for saves and packs alike, was dropped on paper. After a failed write the dossier would have to be loaded again, but if the log is damaged, memory has the only copy.
- **Each edit queued a turn of its own,** though an earlier turn had saved it. A request for the members then waited behind two thousand of those.
- **Skipping rounds of sending** made the order of an outsider's answers depend on the load. The test of two worlds caught it.
- **A resting peer was still pulled from,** whenever its offer came first. It is now asked last.
- **Slack** was too blunt a sign to tell partners. Timers that are 5 ms late already give a second of it.

## What stands in the way

| | The measurement |
|---|---|
| A starved author who types 30 to 60 times a second, at random places, cannot keep up | A save costs 0.5 to 0.8 ms, and the first hundred after a load 1.1 s in all. He has 25 ms a second for everything. Keeping the index of sightings in the snapshot would end the second cost. |
| A removal costs a starved thread seconds | In the five seconds after one: 47 ms of processor in sending, and 0.9 s of syncs. The word is made afresh for each partner. |
| So does a single step of a visit | Up to 85 ms of processor, which is over two seconds there |
| Two hundred peers fill four cores | At 33 edits a second each takes 20 ms a second: half on the dossier's thread, and 38% on the network's. Storing is 5%, and no other item is larger. With two hubs the peak's p99 was 9 to 12 s, a removal 3 to 6 and the rush 27 to 30, as before. |
| The same at `--rate 600` | 25 s, 18 s and 23 s. Every dossier had one digest, 9 s after the typing's end. |
| A save cannot have a p99 of 16 ms with 4 ms syncs | Its own two syncs and its work make a median of 15. One that comes during any other sync is over. |
| A lost root is still found by counting | The count ends at eight hops, after 50 to 100 Places for each member. Holding a root down for a while would halve that at best, and delay each ordinary repair. |
