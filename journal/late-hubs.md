# Hubs that are late, and the laptops that stalled

[The second run of 40,000 peers](where-the-time-goes.md) left six laptops behind for a minute, and hubs that shed their links with nobody typing. Every figure here is of one run, on six cores of a machine
with a load of 60 to 240. Times are too long by an unknown amount, and counts are sound. The changes were built in two batches, so few were measured alone.

## The six laptops

**The wrong guess** was that their dials had timed out and were rationed. But four of the six had fetched work in their small dossiers, so they had colleagues. Each stalled in its largest, and
five changed nothing from the moment that it was loaded. Large dossiers are the likeliest to have a removal at the hub, and a hub that has raised an alarm is waited for 30 s from the load. That wait held back the whole session, so nothing was *received* either.

The records name no cause, so this is an inference. `stops/slow_hub_keeps_a_laptop_from_its_colleagues` shows the same stall, by stopping a hub's readers and leaving its alarms alone.

| Option | Outcome |
|---|---|
| A shorter wait | It would send text to the removed whenever a hub is slow. |
| Open the gate when a colleague brings a removal | It may be another removal. That guess [has leaked before](breaking-the-hub-link.md). |
| A session that may send nothing, as a restored home's | That still sends notices, and calls the copy incomplete. |
| **A session that only asks** | Chosen. All that a sender needs from us is in one queue, and packs and notices are made elsewhere, so only that queue is drained. To the peer it is a slow line. |

It begins after 4 s, when a silent hub would have let everything go. What it gives away is the names of the tips. A laptop's own work still waits for the hub.

Two more ways to stay behind were closed by reading. Partners who have all gone 3 s without ending a catch-up no longer count, since an overloaded machine would otherwise keep two such for over a minute.
And one connected member is no longer company, since he may be the one removed. The half second in which only those who answered last are dialled remains.

## The hubs

One hub's samples, in the drain: 10,000 datagrams read a second, relayed packets of 1,100 bytes on average, which are handshakes, 3 links admitted a second and 200 turned away, and four threads each a fifth busy with a core idle.

It was reproduced with 300 real peers in 22 dossiers, and two hubs that were stopped and continued so as to get about 3% of a core each. Ninety of the peers start at once, and 600 links are wanted. *After* is the first batch, which lacks the change to small segments and the smaller cuts.

| | Before | After |
|---|---|---|
| Links after 10 s; after 50 s, or 40 | 354; 396 | **600**; 600 |
| Callers turned away meanwhile | 1,534 | 36 |
| With hubs at full speed, in the 10 s after those 90 start: packets relayed; TCP segments | 24,003; 78,973 | 3,806; 21,617 |
| The same when all 300 start, with empty hubs | 75,001; 203,676 | 14,058; 64,116 |
| Ten quiet seconds, with 90 away | 7,582; 25,066 | 616; 3,289 |
| Behind routers, `get-online --online 120 --history 500000 --network home --absence lid`, s | 4.2; over 30 | 2.1; 2.4; 6.4 |

| Lateness made work, because | Now |
|---|---|
| A laptop hung up after 2 s of silence, or a third of a second if it had been kept from a core itself. A new link cost a handshake, and a visit for each dossier. | The old link is kept while the next is made, and is used if it speaks first |
| Each question and each failed request dialled the mailboxes for 8 s, by UDP and through the late link too | One direct probe of 1.8 s, at growing intervals. Requests wait for the link. |
| A handshake that timed out in the crowd was taken for a path that drops large packets, and the next link had segments of 512 bytes for good. That may be why the hub's packets fell from 4 kB to 600 bytes. | Only a stall after the hub has spoken counts |
| Every dial went through both hubs as well. On a busy machine that copy often won, and a peer that advertises an address then stayed relayed: 29% of streams did, even with a first head start. | Direct routes have a head start where they work, which leaves 8 to 13% |
| A small dossier dialled its absent members every few seconds, for minutes | Once a minute, while its hubs answer |
| Nobody was told of a departure but those whom the leaver had written to | The first packet to her is answered with that |
| An arrival woke sixteen colleagues at each hub, who each answered | Only those who know of few others |
| QUIC's one lock was taken on the links' threads. That this idled them is a guess, from the samples above. | It has threads of its own |
| A handshake that had waited 6 s for its turn had 2 s left | It has its own time, at both ends |
| Posts were synced every 8 ms of work, however slow the disk. The writer was busy for 215 s, and computed for 48. | A group takes twice as long as the last sync. Not measured. |

**What lost.** Asking the kernel whether a ping was acknowledged would tell a late hub from a dead path at no cost, but differs on each system, and a proxy acknowledges for a dead hub.
Delaying the hub's copy of a handshake, in place of dropping it, would spoil QUIC's first measure of the round trip. Counting the head start from the dial's beginning gave none to a colleague who had just arrived.
Dropping the probe altogether would miss a removal behind a middlebox that accepts connections and passes nothing.

**The cost.** The first dial to a colleague who needs a hub, after one who did not, takes 0.3 s longer. So does every such dial by a peer that advertises an address.

### Failures at the peak

`tideline-lab fleet --seed 7 --people 120 --dossiers 9 --full 1 --collaborators 80 --operations 100000 --rate 100`, with two hubs. No edit was lost, every dossier had one digest, and exactly the removed were out.
At the peak an edit reached all in 1.6 s at p99, a removal in 0.7 s, and the slowest return took 4.2 s. The rush took 3.9 s.

| The first hub is | It had as many links as the other after, s |
|---|---|
| Killed for 5 s | 0.9 |
| Wiped | 0.13 |
| Frozen for 12 s; cut off for 20 s | Not measured, since it still counted its dead links |
| Stopped and started, and then the other | 0.13; 0.21 |

### Many links

`bench hub-mail --seed 1 --laptops 12000 --cores 3 --rush-s 12 --poll-s 5 --step-s 3 --posts 0.4 --relayed 20`: 4,552 requests a second at a p99 of 9 ms, in 1.14 cores and 1,001 MB. After a restart all had heard of removals in 18 s at p99.
A start costs this hub 3.1 ms and 24 relayed packets. A real laptop's, in the ninety above, cost 4 ms, 18 packets and four requests beyond idle. Those could be dialled, and laptops behind routers relay more.

## What stands in the way

| Target | Measured |
|---|---|
| A whole crowd back in ten seconds | 3 ms for each link, so 15 s for 20,000 on four cores. A third is the kernel, and a quarter address discovery. No function has 4%. The machine's limit on open files allows no run of 20,000. |
| 300 start at once in 5 s | **10.8 s on five cores, and 10.4 before.** The hubs take 7 ms for each, where they took 13, and the laptops 175 to 180. |
| 30 ms for a return | **About 125 ms in its first ten seconds, as before, and 60 more at its colleagues.** A bare start is 14. Half is the network's thread, for 11 to 14 connections of some 50 datagrams each. The kernel has 22%, and no function 3%. |

So a return's cost is the number of its partners, which the defence against withholders sets. A machine whose timers are 25 ms late now adds them one at a time, but the scheduler favours a sleeper, and that showed no gain here.
Pacing them by how long the first catch-up took is the next thing to try. Smaller cuts were made, and are each below the noise: addresses are checked in batches and saved less often, a caller's question starts no thread,
a settled connection is not probed, the interfaces are read once less, and a thread's heap does not grow by single pages, which was 384 system calls.
