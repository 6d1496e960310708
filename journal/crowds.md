# What a peer costs in a crowd

## The problem

A hundred real peers of one dossier, on three cores, cost 3.0 ms of processor each a second while nobody typed, and 22 ms more for a lone edit whose signature takes 0.06. The profile was flat:
on a virtual machine every wake-up finds its caches cold, and costs 0.1 to 0.2 ms whatever it does. An idle peer switched context some 70 times a second. **So the unit of cost is a wake-up, and then a packet.**

Every figure here is of one run, on a machine whose other cores, and often the same ones, were compiling. Times vary by a third; counts do not. `tideline-lab bench quiet` measures the first two rows.

| For each of 100 peers | `f5c52a4c` | One thread, one beat, summaries, one sync | The same, acknowledging at once | The second, with summaries at the pings and fewer wake-ups |
|---|---|---|---|---|
| Idle: ms a second; packets | 3.0; 2.6 | 1.2; 2.6 | 1.5; 3.3, with a shuffle under way | **0.87**; 2.7 |
| A lone edit, beyond idle: ms; packets | 22; 32 | 11; 16 | 7 to 8; 15 | **4.8**; 12 |
| 3 edits a second: ms a second | 13.5 | 10.4 | 9.4 | |
| 15 edits a second | 20.9 | 19.5 | | |

The changes in the second column were not timed one by one, since each build took minutes. An earlier trial gave 60% of an idle peer to the thread and the beat alone.

## What was changed

- **One thread** runs the network and the API. Two woke each other. Periodic chores and the pings of idle connections share a beat.
- **Short frames arm no timers.** The meter of unread bytes looks once the reader has run, and sets its timer only if a reader is still busy or more than 2 KiB has come. The stall probe is called off by the acknowledgement.
  Both act as soon as they did. On Linux a timer that counts the time asleep notices an opened lid, in place of five looks a second.
- **Summaries.** A Got and a Digest leave in one packet, for all partners in one wake-up, just before the pings. The hearer answers with its acknowledgement.
- **One sync for a colleague's edit.** The mark beside the log becomes a *floor*, and later writes are noted in the unsynced caption. The blocks are as durable as before. What is given up is a report: if the power is cut
  *and* the disk then loses the last such blocks, before the next inventory, they are fetched again in silence. The user's own work and permissions still wait for the mark.
- **Removals first.** Lanes take every other turn on the dossier's thread, an act goes ahead of its author's keystrokes, and word is passed on before the dozen syncs of the proofs, the inventory and the anchor.
- **A silent parent** is left when the transport has heard nothing for half a second. The network's thread is milliseconds late when a dossier's is seconds late, so this is the one timeout that overload does not trip.
- **Admins.** Every writer dialled an admin every 16 s, to learn that her edits were final. She now waits 200 ms for each member. This is argued, and was not measured.

## The tree was thrashing

Counting frames by kind showed one Place for every two Gots. The simulator then showed why: when a root is lost, 40 peers that moved at once sent 5,000 to 12,000 Places while counting up to the greatest depth.
That used up everyone's ration of moves. A restless partner was taken to have no place *until it next spoke*, which it never did, so it stayed outside the tree and was offered every edit.
Moves now rest after the first few, which leaves about 2,000 to 4,000, and a restless partner is believed again. A partner who does not confirm an edit in five seconds is no parent, so withholders are not tried one by one.

## Wrong turns

| Tried | Outcome |
|---|---|
| One turn for all of a peer's summaries | An author whose parent withholds told nobody for up to 4 s. Her own go one by one again. |
| A digest with every summary | Among 4,000 forks, typing cost 13 times the reads. It goes only in a quiet dossier. |
| Doubting a silent parent for 3 s at first, not 30 | Withholders were chosen again before they could be seen to lag, and the pulls never ended. |
| Leaving any parent who lags, even a silent one | The honest made a tree of their own within seconds, but the withholders' trees then pulled every edit. |
| Sending a parent its receipt as soon as its pushes stop, so that a leaf notices its silence | `the_tree_grows_round_withholders_while_people_type` failed, so it is left out. The last fleet had it, though with no timer of its own. That test is on an edge: with other writers, one run in eight ends with the withholders outside the tree, and it counts their pulls too. |
| Acknowledging every packet at once | It saves about 15% of the network's thread in a quiet dossier. It is left out, since it doubles the acknowledgements of a catch-up, and QUIC offers no way to ask for it only after short frames. |

Two ideas were dropped on paper. Passing an edit on before its sync would save 4 ms a hop, but a pack is taken as its sender's receipt, and an admin's receipt makes an edit final.
Several commits under one sync would look like damage after a power cut, since only the last commit of a write-ahead log may be torn. They would have to be one transaction.

## What stands in the way

**A lone edit.** Each of a peer's nine partners outside the tree must be told within seconds, or withholders win. That is at least one packet more than a ping, and a wake-up of the dossier's thread at each end.
With those offers switched off, an earlier trial measured 2.5 ms, so 3 ms leaves nothing for them.

**Two hundred peers on four cores** (`tideline-lab fleet --seed 5 --people 200 --dossiers 15 --full 1 --collaborators 150 --operations 200000 --rate 200 --pace 0.6 --waking-s 30`) still fill them.
Nothing was lost, and every dossier ended with one digest. In the last run the driver was older than the peers' tips, so **its two adversaries were not heard**, and other work had made starts and packs cheaper.
The outage has the peak's traffic and no adversary, and so compares best.

| Seconds | One beat and summaries | With the calmer tree, and silent parents |
|---|---|---|
| An edit reaches all at the peak, p99 | 14.9 | 6.0 |
| The same in the outage | 4.8 | 2.6 |
| A removal, at worst | 8.2 | 3.2 |
| The rush, at worst | 12.6 | 11.1 |

At the peak, before silent parents were noticed, a peer had 17 connections and 39 streams, sent 47 packets a second, and took 25 frames, of which 6 were packs.

| Share of the four cores | % |
|---|---|
| The network's thread: QUIC, the kernel, checking signatures, the API | 38 |
| Storing packs: three pages of 16 KiB, and a sync, for each | 9 |
| Staging them, mostly to work out the ids that they link | 6 |
| Choosing and making what is sent | 8 |
| The proofs, inventories and anchors of removals | 6 |

A pack costs about 2 ms with its packets, however few edits it holds. The next step is to stage all the packs that wait as one batch, as a mailbox's are.

**A save during a catch-up**, with 4 ms syncs, takes 15 ms at the median and 110 at p99 (207 saves; it was 159). The slowest probably wait behind the twenty or so syncs that follow a removal, which run on the dossier's thread
in an order that recovery depends on. They need a thread of their own.
