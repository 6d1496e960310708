# What the third run waited for

[The third run of 40,000](where-the-time-goes.md#what-stands-in-the-way-now) left four questions. Each was tried on one machine, with nine drivers and six hubs in network namespaces. A tunnel put them at
three sites, 80, 80 and 120 ms apart, and could cut one off. In some runs a process of real-time priority took a fifth to nearly half of each core in spells of 8 to 20 ms, as a virtual machine's host does.
The peers had five cores of a machine with a load of 70 to 150, so times are too long by an unknown amount. Each figure is of one run, unless it says otherwise.

## The three edits that stayed on one laptop

**Reproduced.** A closed laptop opens a dossier of two million operations and 300 members, whose hubs hold its history and four removals. All its threads but the network's run at `nice 19` beside a busy loop.

It had never read those mailboxes, so it had no cursor and asked for no [word](hub-link.md). Its gate then waited for the visit, which looks up all that a page of 650 kB names before it takes a notice.
Half of the laptops of the rush are like that. So is every laptop of a dossier in which someone may contest a removal, since it trusts no alarm, and after the split that was probably every full dossier.

| Seconds from its start | Before, four times | After, twice |
|---|---|---|
| The dossier is loaded | 1.8; 2.0; 2.1; 2.1 | 2.2; 3.2 |
| It may send, as seen by a look every two seconds | **12; 24; 15; 15** | **4.3; 5.3** |

By its log, the gate now opens 0.5 s after the load. Its sessions begin then too, where they waited four seconds even to receive.

| Option | Outcome |
|---|---|
| Word at once, with or without a cursor | Not built. A short mailbox is read in one request, and this would double them in a rush. |
| Word from the mailbox's beginning, which depends on no saved state | Not built. It can conclude nothing once any parcel has expired, so it would help only a benchmark. |
| **Word beside the reading, after a second, if no request is waiting for the hub** | Chosen. The delay is then this laptop's own, so a late hub gets no more to do. It also covers a first question that a dead hub left unanswered. |
| A session that only asks, from the first moment | Not built. It would take the 1.5 or 4 s off a return while one hub is down, but show the names of the tips to someone whose removal is a round trip away. |

Reading this showed a race. Word could take the cursor back to a new member's parcels, and the end of a visit's page would put it forward again. It now only looks whether that is due.

## The split

**Not reproduced.** The guess was a timer, and there is one: an overloaded peer put off each turn for a new partner by up to 80 s, and those turns heal a split. They no longer wait. But that made no difference that could be seen.

| Peers; dossiers | The hubs across the gap come back | The last change after the healing, s |
|---|---|---|
| 160; 24 of up to 70 members | At once | 3.6 |
| 130; 24 | 15 s late, and the others too | 1.7 |
| 260; 14 of 20, each with a duel | 20 s late | 4.7 |
| 190; 4 of 46, with nearly half of the cores taken | 20 s late | 4.5 before, and 2.4 after |

One member who lacks a partner is enough, and four seconds is the longest gap between a dial's packets.

The run's own figures say the same. Of the traced edits of the split, 99% had reached everyone within 33 s of being typed, and the split itself lasted 20. That leaves room for some 80 unhealed dossiers, not 407.
**The digests may be at fault.** They are asked for one second before the rush, and a slow machine answers when the rush's edits have begun to come. The 318 duels, whose edits are not traced, are the other candidate.
Each digest now carries its time and the replica's state, so the next run can tell.

## What ordinary returns and removals wait for

A return in the morning waits three round trips for its furthest hub, which is its median of 0.4 s. At the peak about half of the laptops listed the dead hub, and waited 1.5 s for it, or 4 s while it was crowded.
No timer was found in a removal. In a full dossier with 50 online, the answer to `revoke` took 0.2 to 1.7 s, and the last member enforced it within 1.2 s. The records now have both, and who was last.

## A link's return

With 59 real peers, a restarted hub took about 3.5 ms for each, its own start included. The handshake is a quarter of that, and the mailboxes an eighth. The rest is 17 to 19 TCP segments each way, and the wake-ups for them.

Each arrival had the hub call up to 16 colleagues. Each of those answered through the hub, and then pinged it, though the newcomer had been told who was there. They are now told without being asked to answer.

| For each of 27 links in dossiers of 15, in three restarts | Before | After |
|---|---|---|
| Relayed packets | 5.9 | 1.8 |
| TCP segments, both ways | 44 | 32 |
| Context switches | 47 | 28 |
| The hub's processor time, with its start, ms | 3.0 to 3.6 | 3.0 to 3.6 |

So the processor time did not fall at this size. The hub of the third run had its machine full of the tunnel, which pays for each packet.

**Not built:** a longer wait in the hub's queue. Of 8,000 synthetic laptops on one core, each was turned away three times, but a link cost 2.3 ms, against 2.9 in a rush where few were. And the same patience notices a dead path.

## What a peer costs

| | Measured | Target | Where it goes |
|---|---|---|---|
| Idle, with four to eight partners | 1.1 ms a second | 0.8 | Nine wake-ups a second, of which one is the beat and two are packets. The rest find nothing to do: the runtime's wheel wakes twice for each timer, and also for QUIC's timers that have since been put off. |
| A lone edit in a full dossier, for each member | 9 ms | 3 | 17 packets, nearly all of them summaries for partners outside the tree |
| The first four seconds of a return, with no dossier loaded | 57 to 88 ms | 30 | 330 wake-ups and 2,500 page faults. QUIC has a fifth, the loader 5% and the API's routes 4%. |

No function has 3%. Three things of one or two percent each were taken out, and are below the noise: a watcher's socket cleared 128 kB at each look, each address record rebuilt the lists of whom to seek,
and a hub's address was printed and hashed to find its link. **All three targets are missed.** They need fewer connections, or timers that the transport does not let us choose.

## Two hundred peers

`tideline-lab fleet --seed 5 --people 200 --dossiers 15 --full 1 --collaborators 150 --operations 200000 --rate 200 --pace 0.5 --waking-s 30`, with two hubs and the homes in memory.
The peers shared four cores with their driver and with compilers, on a machine whose load was 87 to 250. So it cannot be compared with [the earlier figures](late-threads.md#what-stands-in-the-way). No promise was broken.

| Seconds | An edit reaches all at the peak, p99 | A removal at the peak, p99 | The rush, at worst |
|---|---|---|---|
| Before, straight afterwards, at a load of 175 to 260 | 28 | 15 | 22 |
| After, with a lighter snapshot and other work of the time | 24 | 13 | 22 |
| Target | 2 | 1.5 | 8 |
