# The return of a whole laptop

## Before

`bench whole-laptop --seed 1 --trials 4`, at `eb279864`: 24 dossiers with 22 million operations, of which the laptop lacks 300,000 and six removals. It has two cores, syncs of 4 ms and the hotel's line, and 300 edits of its own to send.
The four trials are a start and a lid, each with the largest dossier and a smaller one on screen. The build had no link-time optimisation, the homes were in memory, and other work shared the machine. Four trials give no p99.

| Seconds: median; worst | Dialled | Through a hub | Limit: dialled; hub |
|---|---|---|---|
| The dossier on screen is right | 1.7; 3.8 | 6.3; 7.4 | 0.5; 1.25 |
| Every missed removal is enforced | 2.6; 3.5 | 6.9; 7.8 | 0.35; 0.75 |
| Half of the dossiers are right | 1.8; 2.2 | 2.3; 2.9 | |
| 90% | 2.7; 3.5 | 6.4; 7.4 | |
| The last | 3.6; 3.9 | 7.2; 7.9 | 1.0; 1.75 |
| The line, MB | 4.7; 5.4 | 3.7; 4.4 | 0.7 |
| Peak memory, MB | 596; 679 | 760; 934 | |
| Processor time | 5.4; 6.3 | 6.0; 8.3 | 0.2 |
| Syncs of the disk | 288; 332 | 223; 229 | |

| Until 90% were right, mean ms | Computing | Waiting for a core | On disk | Waiting for the line |
|---|---|---|---|---|
| Dialled | 2,731 | 137 | 3 | 16 |
| Through a hub | 4,320 | 901 | 75 | 1,361 |

Those are sampled from the states of the laptop's threads every 4 ms, and *computing* means that at least one ran. The limits count a start of 30 ms, two round trips of 150 ms or five through a hub, and the bytes at 1 MB/s:
118 kB for the screen and 588 kB for all, which is one signature for each author and the rest in columns. Hashing and signatures take 160 ms.

**The laptop was busy.** Its threads queued behind each other for twice as long as they ran. The last dossier was the largest in every dialled trial but one, because it had the most to load.

## After

The same benchmark with 8 trials, dialled, after the changes below and the shorter tips and packs. Builds for other work ran on the laptop's cores, most of all in the first two trials, which are the worst.

| Dialled: median; worst | Before | After | Target, at p99 | Limit |
|---|---|---|---|---|
| The dossier on screen, s | 1.7; 3.8 | 0.82; **1.85** | 1 | 0.5 |
| If that is the largest: each trial | 2.8, 3.8 | **1.03, 1.25, 1.42, 1.85** | | |
| If it is another | 1.6, 1.7 | 0.63, 0.65, 0.71, 0.82 | | |
| Every missed removal is enforced | 2.6; 3.5 | 0.82; **1.26** | 1 | 0.35 |
| Half of the dossiers; 90% (medians) | 1.8; 2.7 | 1.3; 1.8 | | |
| The last | 3.6; 3.9 | 1.95; **2.05** | 2 | 1.0 |
| The line, MB | 4.7; 5.4 | **1.31; 1.62** | 1.2 | 0.7 |
| Peak memory, MB | 596; 679 | **468; 594** | 250 | |
| Processor time, s | 5.4; 6.3 | 2.1; 2.5 | | 0.2 |
| Syncs | 288; 332 | 221; 230 | | |

| Until 90% were right, mean ms | Computing | Waiting for a core | On disk | Waiting for the line |
|---|---|---|---|---|
| Before | 2,731 | 137 | 3 | 16 |
| After | 1,506 | 174 | 7 | 94 |

The tail is now about 0.1 s. The last is a dossier with a long backlog, whose packs had given way to the screen's. No run had its homes on a real disk, where a start must also read 190 MB for the largest dossier.

Two starts through a hub, with its standing link but before the later changes to visits, took 3.5 and 2.4 s on screen, 4.5 s to enforce and 5.2 s for all, with 5 MB on the line. Nobody online but the hub was not timed.

| `bench start --seed 1 --trials 20`, two million edits | Before | After | Target |
|---|---|---|---|
| Start to text: median; worst, ms | 90; 115 | **60; 70** | 40 |
| Memory beyond an empty peer's, MB | 63 | 40 | 40 |
| The home on disk, MB | 34 | **36** | 25 |

## What each change gained

Four trials of each build, in the order: a start and a lid with the largest dossier on screen, then with a smaller one.

| Build, cumulative | On screen, s | Enforced | All | kB down; up, at the first start | Peak MB | Processor, s |
|---|---|---|---|---|---|---|
| Before | 3.8, 2.8, 1.6, 1.7 | 2.2–3.5 | 3.0–3.9 | 2,138; 3,227 | 579–679 | 4.7–6.3 |
| Pages, the ration, introductions | 2.5, 2.1, 1.3, 1.6 | 1.7–2.4 | 2.4–2.9 | 2,201; 472 | 381–525 | 1.9–3.1 |
| Shorter tips and packs, and no bare copy | 1.5, 1.6, 0.65, 0.78 | 1.2–2.2 | 1.6–2.3 | 1,010; 226 | 360–546 | 2.0–2.9 |
| The screen first, and twice the room for leases | 1.06, 1.10, 0.62, 0.60 | 0.7–1.3 | 1.6–1.9 | 1,027; 237 | 402–572 | 1.6–2.1 |

Only the pages were also timed alone. The ration alone accounts for the bytes that go up in the second row.

### Pages

Ids, runs, links, other operations and the index of deletions stay in the snapshot's file, in pages of 32. A load checks them all, as a stream, and keeps only where they lie.
That check, the other tables, the order of the text and the log are read on four threads. Siblings are indexed when their anchor gains another, and the log is matched by its signatures' places, with no walk of the graph.

| Ten million edits, two cores, three starts | Before | After |
|---|---|---|
| Loaded, ms | 365–495 | 198–246 |
| Page faults | 73,500 | 42,800 |
| Resident; peak, MB | 236; 278 | 139; 164 |
| The snapshot, MB | 109 | 121 |

A catch-up of 83,000 operations then spends about 40 of its 280 ms on reading pages. The snapshot is a tenth larger, since each run must say where it is, and each kilobyte has a tag.

| Choice | What lost, and why |
|---|---|
| Check every page at the load | Checking on first use would save 45 ms of processor, but damage at rest would fail a request in mid-job, and a cold disk would be read at random. |
| A page that is lost later drops the dossier, as a crash would | Rebuilding the page from the log needs the log to be the same one, and setting work aside renumbers it. Making every read of the graph fallible would touch the whole engine. |
| A file that is named after its key | Under a fixed name, a backup that is copied over a running home would spoil the pages together with the log, which memory could then not mend. |
| The order stays in memory | 10,000 insertions touch every large page of it, and small pages would put one more pointer on the path of every keystroke. |

The first version abandoned the user's waiting jobs when a page was lost. Its own test caught that, on a busy machine.

### The ration, and introductions

Blind dials wait 0.5 s for those who answered last, or 1.1 s for a hub. Then they go two at a time for a dossier that has company, until 2.5 s have passed, or for as long as its hubs are connected.
**Without a hub this puts them off, and does not save them:** a lonely dossier still sweeps afterwards, and the benchmark has stopped counting by then. A copy that may lack a removal is never rationed.

After a lid, 130 dials still went at once. The review's timer was late by the whole sleep, which it took for an overloaded machine, and it ran before the new network was noticed. It now sees the gap itself.

Introductions for the local network are sealed once for each circle and network, and beyond 320 colleagues only after 3 s. The secrets shared with colleagues are kept from one call to the next.

### The screen first

With the bytes down, the screen's last packs came 300 ms late behind others', and took up to 170 ms each to apply where they need 50. Three things give way now: loads, bulks and long frames.
Bulks needed no new message. Tips could already say "ask before you send", which delays a bulk by a round trip and no notice at all.
A closed dossier compares the lengths of permission logs in its partner's tips with its summary, and loads ahead of the queue if they are longer. With that, enforcement fell from 1.5 and 2.2 s to 0.7 and 0.8 at a start.

Leases had left the line idle for 200 ms, and each closing cost syncs. Twice the room costs 30 to 70 MB at the peak. We chose the time, since 250 MB was out of reach either way.

## Not built

| Idea | Why not |
|---|---|
| Calling with saved tips | The load now ends at 216 ms, and the handshake at 205. It would still gain on a cold or slow disk. |
| Checking the log after the return | It is read beside the snapshot, within that same time. An unchecked log would need a state in which nothing is signed or confirmed. |
| Syncing records as one group | A removal's notices, proofs, inventory and anchor take 55 to 68 ms, of which all but about 15 pass while the first pack is on the line. |
| Text by range | All 7 MB take about 60 ms, and the editor needs the whole text for its positions. |

## What stands in the way

| Target | Measured |
|---|---|
| 1 s on screen, for ten million edits | In a trace, the first pack has come at 510 ms and the last is applied at 895. That is 4 µs for each operation, spread over hashes, signatures and waits on memory, with no part above a tenth. The text takes 60 ms more, or 165 beside other work. |
| 1.2 MB | Packs are 780 kB, against 588 at the limit. Tips are 106 kB, and receipts 34. After a lid, handshakes that were under way are sent again before the new network is noticed, which is up to 350 kB. |
| 250 MB | An open dossier still takes 12 bytes for each edit, mostly the order of its text, so 22 million take 260 MB before any page is read. It needs an order that stays on the disk, or leases of a few million and a slower return. |
| Start to text in 40 ms | Half of a start is the kernel's: page faults for that order, and copying the log and the pages in order to check them. |
