# The return: smaller tables, and work that was done twice

## The problem

A whole laptop's return missed its targets for the screen and for memory. In the rush, a laptop with a full dossier took 500 to 1,000 ms of processor time against a limit near 50.

All figures are of builds without link-time optimisation, with homes in memory, on five cores of a machine with a load of 40 to 150. **The same code ran up to 1.4 times slower from one minute to the next.** So memory and counts hold, and times are rough. Nothing here is a p99.

    tideline-lab bench whole-laptop --seed 1 --keep FOLDER --trials 4 --jobs 1 --reach dialled
    tideline-lab fleet --seed 3 --people 48 --dossiers 1 --full 1 --collaborators 47 --absent 253 --yardstick 1 --rate 500 --pace 0.25 --waking-s 10 --hub HUB --records FOLDER

## Where the time went

| A dialled start, with the largest on screen | ms of processor |
|---|---|
| Staging 300,000 operations: pages and old ids 210, new ids and records 255, signatures 85 | 580 |
| Deciding and storing them, and what follows | 350 |
| 24 loads | 430 |
| The allocator's system calls and page faults, where no caller showed | 220 |
| The network's thread | 300 |
| Spelling 7 MB of text | 110 |
| X25519 for the local network | 95 |
| All else | 155 |
| In all | 2,240 |

The slowest trials were not starts but **lids**, which nobody had profiled. They had two more entries: 540 ms of X25519, and 240 ms in which loads replayed the last return's work.

In the fleet, **loading was under a tenth** of a return. Reading the hub's labels took as long as staging, and a trace of each long pack showed that 11 laptops of 14 were sent 21,000 operations by a colleague when they had them all from the hub.

## What each change gained

They were built in three batches, so each gain is read from its own part of a profile or of the heap.

| Change | By itself |
|---|---|
| A branch keeps one number for each run, and one for each record. The slots of pages exist only where some are read. | The tables of ten million edits take 58 MB, from 68, and 19,300 page faults, from 22,000. Without the records, a start's peak fell from 291 MB to 257. |
| The screen's pages go too if more than four dossiers are open, and so do a replay's | With the records, from 257 to 244 at a start. After a lid, and with the next two rows, from 281 to 250. |
| A dossier that closes renews its snapshot if it lacks one operation in 128 | The 240 ms of replays in each later return |
| Introductions that fell due while the lid was closed wait three seconds more | The 540 ms after a lid |
| X25519 with a known key is done in Edwards form | Calls and introductions at a start take 75 ms, from 165 in a run of like speed |
| A mailbox keeps and adds to equal cuts once, and a label's ends are placed by their names | With the next row, a first visit's labels take 28 ms, from 94. |
| Keys and ids are compared in registers | `memcmp` takes 1 ms of a return in the fleet, from 19 |
| An edit that equals the one in its place is not hashed, and a signature that is kept is not checked | Staging takes 63 ms, from 93. A test counts the hashes: over 2,000 for a pack the first time, and at most 108 the second. |
| A load tests no granted key again | 25 ms of the 24 loads |
| A thread's heap is grown in blocks before a load | `mprotect` takes 18 ms, from 49 |
| Spelling skips the bits of spans that are wholly shown or hidden | About a seventh, which is within the noise |
| Loads wait for the screen's work throughout a return, and everything waits out its rest | Not timed alone. In one trace other dossiers had begun in the gap between the last pack and the text, which then took 110 ms. |

Reading a report also hashed a name for each pair of a log and an unknown tip, and finding a person by the start of their key went through everyone. Both were found by reading, and not timed.

## All together

| Before; after | On screen, s | All 24, s | Processor, s | Peak, MB |
|---|---|---|---|---|
| Dialled, the largest, a start | 1.23; **1.02** | 1.64; 1.81 | 2.19; 2.12 | 281; 240 |
| A lid | 1.29; **1.10** | 1.88; 1.79 | 2.39; 1.82 | 315; 248 |
| Another on screen, a start | 0.64; 0.67 | 1.86; 1.75 | 2.31; 1.84 | 300; 234 |
| A lid | 0.59; 0.63 | 2.18; 1.93 | 3.08; 2.05 | 313; 248 |
| Through a hub, the largest, a start | 2.15; **2.31** | 2.87; 3.08 | 2.77; 2.69 | 307; **254** |
| A lid, after only | **2.09** | 3.10 | 2.48 | **259** |

Each cell is one trial. The dialled builds ran a minute apart, and the later has other changes to starting and to hubs as well. Those through a hub ran 40 minutes apart. Up to 57 MB of each peak is the program's own file.

In the fleet, the 14 laptops of the rush took 343 ms each to catch up, from 490. In their first four seconds they took 411 ms, from 621. But the network's thread, which these changes hardly touch, fell from 109 to 89, **so the true gain is nearer a fifth than a third.**
An earlier pair, before repeated work was recognised, had the newer build slower: 724 ms against 608.

## What it costs

- A dossier of over 30,000 operations writes its snapshot at more of its closings: 70 ms and 31 MB at two million, with four syncs. It does not if another is waiting for its room at that moment. One trial made 269 syncs where the others made about 220, perhaps for that reason.
- Every snapshot is made again once, by a replay, since its bytes have changed.
- A start's other dossiers wait longer for the screen. Its one trial took 0.17 s longer for all 24.

## Wrong guesses

- We began with the load, which the fleet had been thought to pay for. It is 40 to 60 ms there.
- A fleet of 15 put a quarter of a return into probes of the removed, since every laptop met four of them. With 48 that is a twenty-fifth.
- Dropping the screen's pages had [gained nothing](after-the-backlog.md#what-the-peak-is-made-of). With smaller tables the peak comes at the end, and it does.
- Comparing an edit with the one in its place first spelled that one out, so a few bytes could have cost a whole paste. It now stops at the first difference.
- That comparison also read the graph once more for every new edit, and with a new search for a branch's end it put one entry of the cost corpus at 2.003 steps a byte, against a bound of 2. The read is now shared, and the bound stands.

## What stands in the way

| Target | Measured |
|---|---|
| 1 s on screen, dialled | A round trip to a colleague takes 230 ms, so the first pack comes at 0.5 s and the line brings the last at about 0.8. The packs take 0.2 s of one core as they come, and the text 0.06 to 0.1 after them. The other core is idle for much of that, and could read pages and check signatures ahead. |
| 2 s through a hub | Three packs were taken by 1.45 s, and then nothing came until 1.85: [the drop at 550 kB](after-the-backlog.md#the-hubs-last-byte). It needs shorter labels, or a hub that paces. |
| 50 ms for a full dossier | Of the 411 ms, the network's thread has 89, staging 63, the load 37, opening parcels 29, their labels 28, finding what those name 16, and the removed 15. The backlog still crosses the line twice, and a report's names are still looked up four times each. |
| A slow disk | A return makes about 220 syncs. Those for a removal were left as they are. |
