# Performance, up to the first builds of 0.4.0

These figures are of many builds, each of which is named. [The manual](../docs/PERFORMANCE.md) has the present ones.

The main job is a laptop catching up, and its number is the p99. These are the seconds that it takes over [a mixture of eight circumstances](#in-a-newsroom):

| `mixture`, 16 trials on each link | Loopback | Office: 80 ms, 100 Mbit/s | Hotel: 150 ms, 8 Mbit/s, 0.1% loss | Field: 600 ms, 2 and 0.5 Mbit/s, 2% loss |
|---|---|---|---|---|
| p99, which of so few is the worst | 0.24 | 0.51 | 1.01 | 5.7 |
| Median | 0.055 | 0.26 | 0.46 | 2.4 |

No trial may pass ten seconds on a link that needs at most five, and none did. Many of the tighter targets below are missed. **Misses are in bold.**

## How it is measured

The standard case is a history of 2 million keystrokes by 300 authors, and a difference of 20,000 with a revocation among them. Each side is a real `tideline up`
on two cores. The clock runs from dialling until everything is verified, durable and decided on both, and every trial's result is checked.
[The journal](timing-a-catch-up.md) says exactly what is counted. Each command below follows `tideline-lab bench`, and `make bench` runs [a longer list](../scripts/benchmarks.txt).

A figure that names no other commit is of a release build of `95f388b`, typing real prose unless it says otherwise. No trial of it timed out or gave a wrong result.
Its emulated links ran at a raised priority, which flatters a busy machine.
[The results](figures/performance/95f388b.jsonl) have each command and seed. A figure that names another commit is of that build, and most such builds had no link-time optimization.

- The machines were virtual, with eight AMD EPYC cores and 32 GB, and each ran one benchmark at a time. Such machines share their hosts, and can differ in speed by a factor of two.
  So compare builds only [where they took turns](cost-of-format-7.md).
- With under 100 trials the p99 is the worst, and a longer run may well find a worse one.
- The prose is a text of 35 kB, so pastes and imports of it compress far too well.
- A sync of these disks takes a fraction of a millisecond. A laptop's takes several, which adds to each keystroke and catch-up.

## A whole laptop

In `whole-laptop`, a laptop starts or wakes in a hotel and catches up unasked, over one line, from six colleagues who each hold a few of its 24 dossiers. The largest has
10 million edits by 1,000 people, and is on screen in half of the trials. The laptop lacks 300,000 keystrokes and six removals, has 300 edits to send, and syncs its disk in 4 ms. It needs root.
`--keep FOLDER` saves the histories for the next run, and `--program` times another build. [The journal](return.md) says where the time goes.

| Median; worst | Target, at p99 | `--reach dialled`, 8 trials |
|---|---|---|
| The right text of the dossier on screen has been read | 1 s | 0.82; **1.85 s** |
| Every missed removal is enforced | 1 s | 0.82; **1.26 s** |
| All 24 | 2 s | 1.95; **2.05 s** |
| Bytes on the line, both ways, with headers | 1.2 MB | **1.31; 1.62 MB** |
| Peak memory | 250 MB | **468; 594 MB** |
| The laptop's processor time | | 2.1; 2.5 s |

That gives no p99. It is with `--seed 1` and homes in memory, at about `2992ba39`, built without link-time optimisation, on five cores of a busy machine.
With the largest dossier on screen, every trial missed its second. Four trials through a hub, on such cores, enforced every removal within 1.0 s, against a target of 2. They took 1.2 to **2.5 s** on screen against 2, **3.0 to 3.4 s** for all against 3, and **2.0 to 2.5 MB** against 1.5: see [the journal](backlog.md).

The other figures of this section and the next are of release builds of about `beaf2473`, on virtual machines of 32 AMD EPYC cores. Up to six benchmarks ran side by side, each on cores of its own,
and in the longest run the host kept the processors waiting for 7% of the time that they used. Expect a machine that runs one alone to do somewhat better.

## Waits, and what a peer spends

| | Target | Measured | Command |
|---|---|---|---|
| Start to text: median, worst of 20; with no caches | 40 ms | **60, 70 ms**; 1.3 s | `start --seed 1 --trials 20`, at about `c8c0175b`, built without link-time optimisation |
| An open dossier: memory beyond an empty peer's, apart from the program's file | 40 MB | 18 MB | `RssAnon` of such a peer, at `d559c9cc` |
| Its log, and with all caches | 25 MB in all | 11, **43 MB** | its home |
| At 20 million: start to text, median of 5; memory; all caches | 150 ms | **368 ms**; 118 MB; 325 MB | the same, with `--history 20000000`, on a busy machine |
| 200 operations among 3,000 authors, with a colleague met before: median, worst of 9 | 10 kB | **528, 548 kB** | `catch-up --authors 3000 --different 200 --link office --source own` |
| A busy author's save during a catch-up, with 4 ms syncs: median, p99 of 326 | p99 16 ms | 12, **159 ms** | `catch-up --sync-ms 4 --typing 20 --own-history 400000 --link office --source own` |
| The same just after starting, of 171 | p99 16 ms | 31, **188 ms** | with `--cold` |
| An idle peer, among 150 on four cores, one run | 0.1% of a core | **0.13%** | `quiet --history 200000` |
| Processor time for a delivery, at 500 a second; beyond idling | 1.2 ms | **2.8 ms**; 2.4 | the same run |
| Two peers share 600 small dossiers | in step in 5 s | **6.3 s** | `laptop --dossiers 600 --history 2000 --authors 30 --behind 100` |
| A peer with 3,000 small dossiers | 300 MB, 2% of a core | 185 MB, **2.7%**, watched for 3 s soon after they met | `idle --dossiers 3000 --history 2000 --authors 30` |
| A hub with 12,000 synthetic laptops, on three cores of a busy machine, one run: requests a second; their p99; cores; memory | 20,000 laptops on four cores: 50 ms, 2 GB | 4,552; 9 ms; 1.14; 1,001 MB | `hub-mail --seed 1 --laptops 12000 --cores 3 --rush-s 12 --poll-s 5 --step-s 3 --posts 0.4 --relayed 20` |
| Its processor time for each laptop that connects; the p99 until they have heard it, when all start in 12 s, and after its restart | | 3.7 ms; **20 s, 30 s** | the same run |

`views` times every view of a dossier and 18 commands on a running peer, just after a removal. It leaves out those that give the whole history. These are the slowest.

| Milliseconds | 2 million: median, worst of 3 (target: 100) | 20 million, once (target: 300) |
|---|---|---|
| 200 collisions: the first time; again | **2,111, 3,278; 1,926, 2,105** | **3,614** for the first survey; **908** |
| Unread changes, with nothing ever marked as read | **1,300, 1,330** | |
| What is unread, likewise | **129, 161** | **1,421** |
| One's own work | **127, 172** | **1,248** |
| `tideline cat` | **129, 171** | **552** |
| Comparing two versions | **107, 131** | **794** |
| `tideline status` | 89, **114** | 295 |
| An earlier version | 32, 53 | 230 |
| An unknown id | 6, 6 | 52 |

Those are with `--seed 1` at about `d559c9cc`, built without link-time optimisation, on a busy machine. The last column was asked by hand of a home from `views --keep`, with no removal before.
`--documents` and `--exhibits` add so many of each. [The journal](slow-views.md#what-stands-in-the-way) says what limits them.

## In a newsroom

In `mixture`, a laptop returns to a dossier that 300 people have left. [The journal](slowest.md) has each cause of slowness that we found.

| Seconds: both trials | Loopback | Office | Hotel | Field |
|---|---|---|---|---|
| Nothing else is going on | 0.042, 0.050 | 0.25, 0.25 | 0.44, 0.45 | 2.3, 4.2 |
| Three newcomers are copying from the colleague | 0.047, 0.050 | 0.26, 0.26 | 0.49, 0.51 | 2.3, 2.4 |
| The colleague is sending a 20 MB import | 0.055, 0.057 | 0.26, 0.26 | 0.45, 0.46 | 2.2, 2.7 |
| The laptop holds 20 MB from someone since removed | **0.076, 0.091** | 0.25, 0.25 | 0.46, 0.46 | 1.8, 1.8 |
| The colleague joined meanwhile | 0.049, 0.059 | 0.43, 0.44 | 0.82, 0.98 | 4.7, 4.9 |
| The laptop is a week-old backup | 0.16, 0.16 | 0.50, 0.50 | 0.89, 0.89 | 4.1, 5.0 |
| There was a duel | 0.046, 0.049 | 0.25, 0.26 | 0.45, 0.46 | 2.2, 2.2 |
| It brings 50,000 keystrokes to six members, until all have them | 0.22, 0.24 | 0.50, 0.51 | 1.0, 1.0 | 5.1, 5.7 |

| | Target | Measured | Command |
|---|---|---|---|
| Loopback with typing and a flood: the p99 against the median, 50 trials of each source | twice | 76 against 48 ms: 1.6 times | `catch-up --flood --typing 20` |
| Amid three newcomers, against the plain case | twice | at most 1.2 times, in two trials a link with no flood | `mixture` |
| A laptop returns to a crowd with 50,000 keystrokes | it waits for no turn | there are no turns; the last row above | `mixture` |
| With junk from someone since removed, against the plain case | 1.5 times | at most 1.1 times on the three links, and **1.8 on loopback** | `mixture` |
| Copies of an import on 1 Mbit/s with six partners: down, up | 1.2 | 1.08, 1.06 | `thin-line --history 200000`, `--upload`; generated text |
| The slowest live edit meanwhile | 1.08 s | **1.21 s**, 0.09 s | |
| Copies of 1.8 million keystrokes, for a laptop that returns to six partners on that line | 1.2 | 1.16, at `573f2e6` | `tideline-lab run scripts/full/absence.jsonl` |
| Bytes with a known colleague and a new one, after 100 people have left, and after 1,200 | no more | 97 and 127 kB, and then **161 and 217** † | `mixture --departed` |
| Eight peers agree on removing an editor who has shown each a different 20 MB for ten seconds | 10 s | 5.5 and 6.3 s † | `siege --attack pastes --seconds 10` |
| The same, after three seconds | 10 s | 7.7, 9.8 and **10.0 s** † | `--seconds 3` |
| The same, with a million keystrokes each | 10 s | **10.0 s** † | `--attack keystrokes --seconds 5` |

† Shortly before `2d22953`, with a history of 200,000. A siege runs the eight peers and eight copies of the attacker on eight cores, which are all busy throughout.
Its clock may then have stopped when the removal was applied, [before the digests matched](promise-checks.md#the-labs-checks-put-back), so these times may be too short.

## Getting online

`get-online` starts the clock earlier, when the laptop is given its address. The peers are behind [real routers](getting-online.md), 80 ms
from each other and from one hub, and must find each other unasked. The hub is newly listed, so the whole history is being left in its mailbox meanwhile.
The target is a p99 of 2 s, and never over 10. It needs root.

| The standard case | Trials | Median | Worst | Build |
|---|---|---|---|---|
| One colleague online; five networks; Wi-Fi, lid or restart | 45 | 0.93 s | 1.28 s | `9201d66a` |
| 30 online; home or hotel; lid | 6 | 0.8 s | 1.19 s | `c59bc770` |
| 270 online, in an easier benchmark; home; lid | 6 | 1.8 s | **5.6 s** | about `5eac6ed` |
| The same, with `--away-s 20` | 6 | 1.6 s | **18.9 s**; the next 1.9 | about `5eac6ed` |
| 100 online, one of them dialable, and no hub; lid or restart | 12 | 0.35 s | 0.93 s | about `5eac6ed` |
| Four to six minutes away; four networks; Wi-Fi, lid or the router's line | 12 | 0.92 s | 1.19 s | about `5eac6ed` |

The first two rows are of three runs, whose cases ran side by side on six or twelve cores each. The last two shared their machine with other runs, and the dialable member had answered before.

**With 270 online, both targets are missed, even in an easier benchmark.** The plain one has never been shown to pass.
For those rows the colleagues, who share eight cores, [give way](getting-online.md#270-online) to the laptop, the hub and the backbone. They also have time to settle, and the laptop is away for 15 s and not 2.
One cause is [the hub's line](bugs/crowd_jams_its_hubs_line.md). That favour is `--favour-hubs`, and all figures here but the first two rows were taken with it.

The other cases have a history of 50,000, and ran with many towns at once, shortly before `86e50c9`. They are the lines of `make test-networks`, and longer drops of the line.

| Case | Trials | Median | Worst |
|---|---|---|---|
| Six networks, a proxy's among them; Wi-Fi, lid, restart or an early start | 72 | 0.80–1.04 s | 1.16 s |
| The same, after a sleep of 2 to 3 s | 18 | 0.48–1.18 s | 1.71 s |
| The router's line drops for 2 to 3 s, while relayed | 12 | 1.08–1.47 s | 1.62 s |
| The same, with a direct connection | 6 | 0.48 s | 0.77 s |
| It drops for 4 to 9 s, at a home or a hotel | 64 | 0.49–1.19 s | 1.50 s |
| A line of 150 ms, 8 Mbit/s and some loss, and another colleague each time | 18 | 1.46 s | 1.69 s |
| The three lines that insist on a direct path | 36 | 0.30–0.98 s | 1.07 s |
| No hub, and one of five colleagues can be dialled | 9 | 0.31 s | 0.38 s |
| No hub, and one local network | 12 | 0.10 s | 0.18 s |
| The hub comes back | 3 | 1.03 s | 1.08 s |
| One of two hubs dies (target: 10 s) | 3 | 2.83 s | 2.93 s |

In those runs, the path became direct within 3 s in every trial whose routers allow it: homes, stacked routers at one end or both, IPv6 at both ends, and random ports
towards a public address. A hotel, a proxy, IPv6 against IPv4, and random ports against a home stay relayed. In the 105 trials of `95f388b`, 41 of the 42 that could become direct did so in time, and **one behind stacked routers did not**.

### One hub

`hub` connects 10,000 clients to a hub that is confined to two cores, and raises their traffic until its p99 passes 100 ms. The target is the brief's peak with every pair
relayed, which is 40,000 packets a second. These are of builds shortly before `ea36b8b`, and for the last row `86e50c9`.

| | Packets a second | p99 |
|---|---|---|
| The target, in 250 MB and 1.4 to 1.6 cores | 40,000 | 4 ms; 32 in one run |
| Past its limit | 50,000 | 186–324 ms |
| While a former member floods it from another host (`--flooders 100`) | 40,000 | 4 ms |
| With 1,000 flooders | 30,000, and 40,000 | 4 ms, and **803 ms** |

No packet was lost.

## Once connected

These are of `catch-up --flood --typing 20`: both users type, and a member floods both with junk. The laptop's side is timed as its user's own work and as having come from a colleague,
and each figure is the worse of the two. The floor is two round trips, the packs on the wire, one hash an operation and one fsync.

They are of three runs of a release build of `ffdee29e`, each with a history of its own. Four cases ran side by side on one machine, with eight cores each. [The journal](cost-of-format-7.md#release-builds-on-every-link) has 0.2.0 beside them.

| Link | Trials of each, in all | The runs' medians | Worst | Target, at p99 | Floor | Keystroke to durable: medians; worst |
|---|---|---|---|---|---|---|
| Loopback | 36 | 66–73 ms | **146 ms** | twice the median | 3 ms | 4–9; **71 ms** |
| Office | 36 | 227–240 ms | **316 ms** | 200 ms | 168 ms | 3–4; **109 ms** |
| Office, just started (`--cold`) | 18 | 404–482 ms | **505 ms** | 280 ms | 168 ms | 20–31; **258 ms** |
| Office, `--shape forked-long-ago`, which takes two rounds | 9 | 373–383 ms | **443 ms** | 200 ms | 168 ms | 3–4; **145 ms** |
| Hotel | 36 | 458–482 ms | **673 ms** | 0.55 s | 365 ms | 3–4; **87 ms** |
| Field | 12 | 3.5–4.5 s | **6.4 s** | 5 s at worst | 2.2 s | 2–3; **91 ms** |

- **Office** is two round trips and the peers' own work, so it follows the machine.
- **Hotel.** About one trial in fifteen [loses a packet](lost-packets.md), which costs a round trip. The flood's first burst on each new connection can add a queue or a second loss.
- **Field.** Those are of the user's own work. A colleague's took 2.5 s, and 3.2 at worst.
- **A keystroke's** target is one fsync and 3 ms. Just after starting, it waits for the dossier to load.

The targets are meant for the worst shape of ordinary typing. The other shapes were last timed on [an earlier build](earlier-builds.md#once-connected-at-95f388b), where `pastes` was the slowest.

## The cost of history

| | Target | Measured | Command |
|---|---|---|---|
| Bytes of a catch-up, on the office link, one first meeting | 50 kB | **74 kB**, shortly after `0cf8afe8`; [where they go](columns.md) | `catch-up --link office --source own --seed 1` |
| Rounds on the field link, with typing | 1 | 1 in every trial; at `8c15cb4`, **2** in 4 of 85, and once **9** in another 100 | `catch-up --link field` |
| An idle peer with 22 dossiers of 200,000 | 30 MB, 1% of a core | **43 MB**, 0.07% | `idle --history 200000` |
| Memory with every keystroke in a new place | 125 MB | **not measured again**; the core alone took 253 MB at `658d3a5` | `start --run 1` |
| Behind on 22 dossiers, on the office link, one run | 2 s, 300 MB | **2.6 s, 350 MB**. The open one takes 0.24 s. | `laptop` |
| First copy, 3 trials, with both peers on three cores of a busy machine | 0.7 s | **2.5 s**, and 2.8 at worst; 5.3 MB, shortly after `0cf8afe8` | `first-copy --seed 1` |
| A catch-up at 20 million, 5 trials on a shared machine | twice that at 2 million | 94 ms: 1.8 times, at `2808101` | `catch-up --history 20000000` |

The journal says what limits [opening](opening.md#what-is-left) and [a first copy](first-copy.md#what-stands-in-the-way).
It also compares us with [Automerge, yrs, Loro and diamond-types](rivals.md), at three sizes and on three recorded sessions. `make compare` runs that, and
the designs that lost: other ways [to reconcile](reconciliation.md), [to sign](signatures.md) and [to keep ids](hashes.md).

## The first page, and search

With 24 full dossiers, an optimized build without LTO, and the peer on two cores of a busy machine. Each is the time of the API's answer, of eleven requests. `desk --dossiers 24 --files FOLDER` asks the same kinds of request.

| | Target | Measured |
|---|---|---|
| The first page's news, with no dossier loaded for it | 100 ms | 8 ms after a start, and then 2.5 |
| A search of them all and of 300 PDFs, for six queries, with up to 200 results | 300 ms | 97 to 135 ms at the median, and 165 at worst |
| The same for a word with 392,000 matches, once | 300 ms | **2.0 s** |
| A home's very first search, once | | 1.5 s for the dossiers, and 13 s for 300 PDFs of 20 pages |

## Mailboxes, sealing and exhibits

| | Target | Measured | Command |
|---|---|---|---|
| The standard catch-up from a hub's mailbox, on the office link, 100 trials | p99 500 ms | 368 ms, and 396 at p99 | `mailbox` |
| The same, left in 300 parcels, two runs of 20 trials | p99 500 ms | 424 and 427 ms, and 458 at worst | `mailbox --parcels 300` |
| A removal from a dossier of 302, for the next member to post on the field link | | 139 kB at the hub, and 3.9 s in place of 2.0, at `53b892c` | `mailbox-members` |
| What [sealing](sealing.md#what-it-costs) adds to opening, and to a catch-up | a tenth | 5 ms and 1 ms, or 2% of each, at `53b892c` | a profile of `start` and `catch-up` |
| An exhibit of 1 GB on the office link, one run: share of the link; growth in memory | 80%; 100 MB | 84%; 9 MB | `exhibit --history 200000` |
| A colleague's keystroke meanwhile | no delay | **97 ms** against 51 at the median, and **561** at worst | |
| Attaching 5,000 files of 250 kB. This row and those below are one run each, of the `dev` build on a busy machine. | 60 s | 12 s | `exhibits-at-hub` |
| Leaving them at a hub on the office link, and fetching them: share of the link | 80% | 86% and 91% | |
| A keystroke meanwhile | no delay | **72 ms** against 46 at the median, and **254** at worst | |
| The same for a file of 80 MB on the hotel link | 80% | 91% and 93%; **107 ms** against 82 | `exhibits-at-hub --link hotel --files 1 --kilobytes 80000` |
| The same for 5 MB on the field link | 80% | **77%** and **51%**; **447 ms** against 326 | `exhibits-at-hub --link field --files 2 --kilobytes 2500` |

## The core alone

One core, with signatures aside, at `658d3a5`, in three runs on a machine with nothing else to do.

| | Target | Ordinary typing | Every keystroke in a new place | Command |
|---|---|---|---|---|
| Applying 2 million operations | 3 s, 250 MB | 0.65–0.70 s, 110 MB | 2.75–2.99 s, **253 MB** | `apply` |
| Excluding 50,000, of four kinds | 50 ms | 3–14 ms | 9–36 ms | `revocation` |
| Four times that work | five times as long | at most 4.0 | at most 4.9 | `revocation` |
| 3,000 revocations and re-grants | 0.3 s | 0.06 s together; 0.08 s one at a time ([measured later](ledger.md)) | | `churn` |
| Hostile shapes of text, four times the size | near n log n | 3.6–4.9 times as long, and once 6.4 | | `shapes` |

- The exclusions leave out 5 of 24 cases that took **52–74 ms**. The benchmark works on a fresh copy of the dossier, whose tables are
  exactly full, and the allocator sometimes copies them in order to grow them. With the setting that the program uses
  (`MALLOC_MMAP_THRESHOLD_=1048576`) none of 24 did, against 5 of 24 without it.

## Beside the others

`make compare-rivals` gives the same two million edits to each library's native crate. Times are processor time, with no network, over three runs at about `beaf2473`. Our packs and snapshots have changed since.

| | Tideline | Automerge | Yjs (yrs) | Loro | diamond-types |
|---|---|---|---|---|---|
| Catching up | 35–48 ms | 1,100–1,500 ms | 24–26 ms | 190–200 ms; 10 s if just opened | **3 ms** |
| Bytes sent | 73–186 kB | 43–330 kB | 130–220 kB | 37 kB | **18 kB** |
| Opening | 90–104 ms | 2,100–2,300 ms | 220–250 ms | **19–21 ms** | 63–98 ms |
| The first keystroke after that | 3–31 ms | 66–69 ms | 9 ms | 4,400 ms | **0.02 ms** |
| Memory | 56–70 MB | 330 MB | 51 MB | 39 MB | **31 MB** |
| Disk | 33–35 MB | 3 MB | 4 MB | 6 MB | **1.8 MB** |
| Proves authorship, enforces removals | yes | no | no | no | no |
| When an author forks, or restores a backup | converges | fails to sync | diverges | diverges | diverges |
| Rich text, maps and lists | rich text only | yes | yes | yes | no |

Our disk is the log and its snapshot. Our catch-up also takes 4–14 ms to make durable, which the others are not asked to do. On shorter histories, and on recorded
sessions, yrs catches up several times as fast as we do, and diamond-types beats us on every figure ([the details](rivals.md)). If
everyone is trusted, use one of those four: they are smaller, and most are mature and more general.

Two projects have the same aim as ours. We have not timed them, and go by their documents and our notes on them:

- **p2panda** removes both admins in a duel, so a removed admin can backdate a revenge and take their remover down. In
  our model of that rule it worked in 10,000 tries of 10,000, and against our own, once the removal was confirmed, in none
  (`cargo run --release -p arbitration`). But its rule never lets a removed admin back in, as ours may until then.
- **Keyhive** ranks admins by their distance from the root, and keeps excluded content hidden, much as we do. Its
  relays store what they cannot read, as our hubs do, but under a key that the group shares where each of our members has their own.
