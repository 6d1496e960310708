# The peak

## The problem

Two hundred peers on four cores, with two hubs, took about 18 s at p99 to bring an edit to everyone. The target is 2 s. At 40,000 it was 55 s, and the last to have an edit were members of full dossiers on starved machines.

Every figure here is of a build without link-time optimisation, with the homes in memory. Compilers ran at idle priority on the same cores, at a load of 80 to 290, so times are too long by an unknown amount.
Runs were stopped soon after the peak, which makes the longest delays lower bounds. Counts are the better guide.

## What we took it for, and what it was

We expected a cost for each delivery. The profile is flat, though: a function of three lines has 0.2%, since every wake-up finds its caches cold. So we logged every frame, move and pull of every peer, and counted.
**The typing nearly fills the cores, and each removal then adds 5 to 8 s of processor time. Once they are full, the protocol makes more work of its own.**

| Found | The measurement |
|---|---|
| Every partner pushed a removal with all the edits since its last summary | A peer got the same 20 operations four times. At the peak up to 16,600 operations arrived a second, and 2,800 were new. |
| An alarm sent every member to read all labels, and every author to post | Mail had 30% of the cores. In 20 s, 175 posts repeated a removal, and each raised another alarm. |
| Authors who waited for a backlog's carrier asked again every 3 s | 200 such visits in 10 s |
| The tree never stood still | Half the peers were behind, by turns. Most had moved in the last 3 s, many to their own descendants, whose old places looked better. That made rings, and up to 1,000 Places a second. |
| A child that only listens did not notice that its parent was killed | With 4 s of slack it sat on offers for 5 s |
| A starved peer took longer over a pack than its parent paused between them | It fell 20 s behind, and then pulled the same edits from others too |

## What each change gained

The simulated crowd has 40 peers with full slack (`tests/sync/spreading.rs`). Each row has its own workload, with all the changes in. The fleet's rows are of single runs, and of changes that were built in groups.

| Change | Counted | Before | After |
|---|---|---|---|
| In a busy dossier a colleague's removal is offered, pulled once, and pushed only if that fails | Duplicate operations for one removal, simulated | 15,595 | 928 |
| A parent is kept for a while, a possible descendant is avoided, and a place goes with the next summary | Places in 10 s, with laggards changing each second, simulated | 3,030 | 1,729 |
| With slack, an edit waits up to 500 ms where it turns down the tree, and nowhere below | Packs for 200 edits, simulated | 3,549 | 1,237 |
| A crowd answers an alarm by asking for word, and waits 20 s for a carrier | Listings in 10 s with several removals, in the fleet, on different seeds and paces | 1,100 to 1,500 | 290 to 670 |
| A post of a colleague's removal yields if the alarm has changed | Parcels that the second of two volunteers adds | All of hers | 0 |
| A quiet parent is sent an empty Got | Not measured alone | | |
| A resting peer is pushed a pack once it has confirmed the last, and a child that keeps up leaves a laggard sooner | With starved peers, below: p99 s | 22.7 | 9.0 |

Of 2,456 alarms in one run, 2,302 needed no visit.

## Together

`tideline-lab fleet --seed 305 --people 200 --dossiers 15 --full 1 --collaborators 150 --operations 200000 --rate 200 --waking-s 16 --morning-s 14`, with two hubs. The runs took turns, and the new one met the lowest load.

| At the peak, s | Before | After | Before | Target |
|---|---|---|---|---|
| The machine's load | 147 | 81 | 116 | |
| An edit reaches one: median; p99 | 2.0; 13.6 | 0.37; 3.1 | 2.6; 16.8 | |
| An edit reaches all | 9.9; 23.4 | 0.88; **5.1** | 12.7; 25.4 | 2 |
| All enforce a removal, at worst | 18.9 | **3.0** | 21.9 | 1.5 |
| Cores in use | 4.0 | 3.8 | 4.0 | |

**That is one run of the new build, and the system is on an edge.** With most of the changes, at loads of 160 and 290, the cores still filled, and the worst seconds had a p99 of 18 to 20 s.

The second fleet is one full dossier: `--seed 201 --people 62 --yardstick 2 --dossiers 1 --full 1 --collaborators 60 --absent 240 --rate 930 --sync-ms 40`. One peer in ten runs at `nice 15` beside a busy loop, and the rest share three cores.

| At the peak, s | Before | All but the last change | All |
|---|---|---|---|
| An edit reaches all: median; p99 | 8.7; 23.5 | 10.0; 22.7 | 4.0; **9.0** |

**Past the target.** With `--rate 600 --pace 0.5`, seed 726021, and one hub killed for 10 s at the peak, an edit reached all in 24 s at p99, and a removal in 16. No promise was broken, and all 16 dossiers ended with one digest.

## What it costs

- With slack an edit takes up to 500 ms longer, and a resting peer's pushes up to 3 s.
- If every partner who offers a removal then withholds it, the operation comes up to 1.5 s later at each hop. Its notice does not wait.
- A removal that only the hub has is learned one round trip later in a crowd. After old word the saved alarm stays stale until the next visit, so a start before then must ask for word.
- An author in company who waits for a carrier sees her work left up to 17 s later.

## Wrong turns

| Tried | Outcome |
|---|---|
| Blaming the hubs alone | With none, the cores filled all the same, and p99 was 13 s |
| Having only authors skip their post at an alarm | Duplicate posts fell by three quarters, but everyone still read every label, and the delays stayed |
| Pushing an offered removal after 150 ms, with no pull | The wave takes longer than that, so most partners still pushed |
| Keeping every parent for twice the slack | It gave 938 Places, not 1,729, but left healthy children under a starved parent for 8.5 s |

## What stands in the way

| | The measurement |
|---|---|
| The cores are nearly full with no removal | 2.4 to 2.7 cores in the morning, at four edits a second. Four frames in five are summaries and places. A frame costs about 1 ms, half of it on the network's thread. |
| Each author wraps a new key for everyone after a removal | Wraps take 5% of the cores, and opening parcels 7%. All mail still has about a third while removals come every second or two. |
| One person in 15 dossiers has one network thread for all | When the cores are full, it gets the same share as anyone's, and she is the last to have most edits |
| A starved peer spends its spare time on visits | 30 to 60% of its thread, in steps that take seconds there. Its syncs take another 30 to 45%, and a removal's records over a second. |
| Frozen laptops shake the tree | A third frozen for 4 s led to 2,300 Places a second, before places went with summaries. A lost root is still found by counting. |
| Withholders still delay an edit among overloaded peers | Its test is still expected to fail |
