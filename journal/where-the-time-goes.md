# Where the time goes, at the cooperative's size

## The questions for many machines

One machine holds about 1,600 peers, with no delay between them, and a hub then has a few hundred laptops. It cannot answer these:

1. When 12,000 laptops return at once among 28,000 others, what do they wait for: a core, the disk, a hub or a colleague?
2. What gives way first at a hub with 15,000 real laptops?
3. Who are the last tenth, and why?

## The run

`tideline-lab fleet --seed 8101 --waking-s 60`, with six `--hub`s: **40,000 real peers** and 3,000 dossiers, as 73,642 replicas that hold 23 billion operations. The peers had 125 virtual machines of eight cores,
40 peers to a core, at three sites that were 80, 80 and 120 ms apart. Each hub had four cores, and began empty. There were 400 adversaries, 1,402 revocations, a real power cut of 13 machines and a real split.
Every peer could be dialled, so no edit needed a hub. The network is a tunnel that takes one to two of each machine's cores, and the hosts' speeds differ by a factor of two.

The main job is **the rush**: 12,000 closed laptops are opened in one instant, each 1% behind, while 28,000 others go on typing. A laptop is done when all its dossiers show all that was typed before it opened.

What a laptop waits for is sampled. Five times a second the driver reads the states of the peer's threads: one can run, or one is blocked on the disk, or all sleep. The time in which one could run is divided
as the kernel divides the threads' own, between running and queueing. Sending is part of computing, since no line was ever full; the machines' own counts give the kernel's share.

### The limit

| For each laptop | Processor, ms |
|---|---|
| Starting a process, and opening a home | 5 |
| Its handshakes, at both ends | 15 |
| Reading 530,000 operations' worth of state, 8 MB, from the page cache | 5 |
| Hashing the 1% that it missed at 170 ns, and a signature for each author at 25 µs | 4 |
| In all | **about 30** |

Twelve laptops share each core, which makes 0.36 s. A hub's word on removals takes five round trips of at most 120 ms, and the packs can come meanwhile. **So the last could be done in about 1 s.** These are estimates from unit costs.

## Before: `f5c52a4c`

[Its report](fleets/before.jsonl). None of 103,523 acknowledged edits was lost, every dossier ended with one digest, and exactly the removed were out. **The ten seconds were missed in every phase.**

| The rush, seconds | Half | 90% | The last | The tail | Limit |
|---|---|---|---|---|---|
| The peer's API answers | 2.2 | 7.6 | 46.5 | 38.9 | |
| The text that it held is read | 5.1 | 11.7 | 49.2 | 37.5 | |
| **It has caught up** | **7.5** | **18.6** | **50.3** | 31.7 | **1** |

| Laptops that return in | How many | Half; 90%; the last, s | First nine tenths, %: computing; waiting for a core; on disk; waiting for others | The last tenth likewise |
|---|---|---|---|---|
| The morning, 100 a second | 3,000 | 1.7; 3.4; 93 | 8; 32; 2; **58** | 4; **64**; 13; 20 |
| The peak | 2,986 | 2.7; 38; 128 | 3; 40; 7; **50** | 2; 31; 5; **62** |
| The outage, 220 on a machine | 2,827 | 6.2; 39; 92 | 2; **69**; 4; 25 | 4; 48; 1; 47 |
| The rush, 96 on a machine | 12,000 | 7.5; 18.6; 50 | 2; **81**; 11; 6 | 2; **65**; 13; 19 |

| Single requests, s: typical; slowest 1% | Morning | Peak | Rush |
|---|---|---|---|
| A save | 0.045; 2.7 | 0.079; 46 | 0.091; 15 |
| An edit reaches one colleague | 0.58; 18 | 2.0; 74 | 1.4; 31 |
| An edit reaches all | 4.0; 106 | 38; 132 | 21; 46 |
| All enforce a removal | 27; 82 | 8.9; 104 | |

Over the whole rush, the machines' cores spent 34% in programs, 31% in the kernel, 3% on packets' interrupts and 1% on the disk. The hosts stole 13%, and 14% was idle.

**The first nine tenths of the rush were busy.** A laptop took 368 ms of processor, twelve times its limit, and the 28,000 others were already using half of the cores. One with a full dossier took 600 to 1,000 ms.

**Why the last were last.** Two thirds of the last tenth were on a tenth of the machines: slower ones, from which the hosts stole up to 53% of the time, against 9% from the best. They also had three times the history.
At the peak the last were not on slow machines. They had six times the history, and waited for others: the 20 full dossiers' threads were seconds behind everywhere, and a tenth of the busiest one's saves took over 28 s.

**An ordinary return waited for its hub.** Its median, 1.7 s, is the wait for a hub that says nothing. The text had been read after 0.3 s.

**The hubs collapsed, and never recovered,** even when nobody typed. This is one of the six:

| Seconds | Links, of about 12,000 wanted | Relayed packets a second | Datagrams dropped a second | Mailbox requests served a second |
|---|---|---|---|---|
| 12 | 4,366 | 58,234 | 5,010 | 60 |
| 47 | 5,724 | 33,328 | 16,513 | 1 |
| 130 | 1,726 | 11,580 | 0 | 0 |
| 263 | 1,185 | 1,456 | 0 | 1 |

By the code, every dial went through the relay too, also to colleagues who were away, and every visit began a handshake by both routes. The hub had about one core's worth of its four. It seems to have spent that on handshakes that timed out before they ended, and were begun again.

### What follows

| Found | So |
|---|---|
| Busy: starts, and idle peers' wake-ups | Give each less to do: a snapshot that needs no decoding, fewer dials, one beat |
| Waiting: for hubs that serve nobody | Change how they coordinate: one standing link, no dials to the absent, and a hub that finishes what it admits |
| The tail: full dossiers' threads | Take the hubs' chores off them, and put removals and saves first |

## After: `44cbb528`

The same run, on other machines of the same sizes, after [the hub's link](hub-link.md), [fewer posts](crowds-at-hubs.md), [one beat](crowds.md), [columns](columns.md) and [the lighter start](return.md). Each was run once.
[Its report](fleets/after.jsonl). None of 103,553 acknowledged edits was lost, and exactly the removed were out. **The ten seconds were again missed in every phase. Six dossiers of 3,001 did not end with one digest, which is worse than before.**
In each of those, one laptop from the rush held fewer operations than the rest, a minute after it had opened. None held the same operations and showed another text.

| The rush, seconds | Half | 90% | The last | The tail | Before | Limit |
|---|---|---|---|---|---|---|
| The peer's API answers | 1.4 | 4.8 | 26.3 | 21.5 | 2.2; 7.6; 46.5 | |
| The text that it held is read | 3.3 | 7.8 | 47.3 | 39.4 | 5.1; 11.7; 49.2 | |
| **It has caught up** | **7.4** | **13.6** | **over 63** | over 50 | 7.5; 18.6; 50.3 | **1** |

| Laptops that return in | Half; 90%; the last, s | First nine tenths, %: computing; waiting for a core; on disk; waiting for others | The last tenth likewise |
|---|---|---|---|
| The morning | 0.48; 2.5; 62 | 21; 27; 4; **48** | 8; 38; 9; **45** |
| The peak | 3.8; 31; 132 | 4; 24; 7; **65** | 3; 20; 7; **70** |
| The outage | 7.2; 41; 92 | 2; **54**; 3; 41 | 4; 44; 1; **51** |
| The rush | 7.4; 13.6; over 63 | 2; **64**; 6; 27 | 3; **50**; 15; 32 |

| Single requests, s: typical; slowest 1% | Morning | Peak | Rush |
|---|---|---|---|
| A save | 0.034; 1.5 | 0.043; 70 | 0.039; 13 |
| An edit reaches one colleague | 0.38; 4.6 | 1.2; 82 | 0.70; 33 |
| An edit reaches all | 1.5; 77 | 27; 141 | 21; 56 |
| All enforce a removal | 6.9; 14 | 6.7; 145 | |

Over the whole rush, the cores spent 31% in programs, 27% in the kernel, 3% on packets' interrupts and 2% on the disk. The hosts stole 13%, and 22% was idle.

**What gained.** An ordinary return's median fell from 1.7 s to 0.48, since the hubs answer. Each held its 13,500 links through the morning and the peak, in 500 MB, and served 200 to 1,000 requests a second where it had served one.
A start on waking takes 70 ms of processor, and took 139.

**What did not.** The peak and the tail are as bad as before. Two hundred peers on one machine had shown a sevenfold gain at the peak, so that fleet does not stand in for this one: its dossiers are a tenth of the size.

### What stands in the way

| | The measurement | A guess at the cause, untested |
|---|---|---|
| 1. **Six laptops stalled** | Five changed nothing for their last 25 s or more, and their threads slept for 24 to 40 s of the minute. Four of the six were on machines that had been restarted, which stayed the busiest. | Their first dials timed out on a full machine, their hubs were shedding links, and rationed dials then try again too seldom |
| 2. **The 20 full dossiers' threads fall behind** | A tenth of the busiest one's saves took over 57 s, against 0.3 s in the 2,900 smallest. Their threads and the network's take about as much as each other. No function has 1% of the samples; the largest are page faults, `Graph::position`, hashing and `Collector::take`. | A save waits behind colleagues' packs and the mailboxes' chores on one thread, and a thread that is late is given more to do |
| 3. **Hubs still collapse under a rush** | From the outage on they dropped 5,000 to 9,000 datagrams a second. In the drain, with nobody typing, one fell from 8,900 links to 2,800. Each got 1.3 of its four cores. | A laptop whose link is late dials the mailboxes by UDP, which makes every link later |
| 4. **A return costs ten times its limit** | 288 ms of processor for each laptop of the rush, against 30. With a full dossier it is 600 ms. | Handshakes with many partners, and the first touch of fresh memory |
| 5. **Slow machines** | 62% of the last tenth were on a tenth of the machines, from which the hosts stole up to 59% of the time | Wake-ups are dear on a virtual machine. Nothing in the program can move a laptop's work elsewhere. |

## The questions for the third run

Each of the first three obstacles was reproduced on one machine, and worked on there. Only the full size can say:

1. Does every laptop of the rush now catch up, and do the full dossiers keep up at the peak?
2. Do the hubs keep their links with 13,500 real laptops each?
3. What does it cost when one hub is killed at the peak, and comes back to its whole crowd? The earlier runs lost no hub.

## The third run: `9d64a5fc`

The same seed and sizes, on other machines, after [late hubs](late-hubs.md), [late threads](late-threads.md), [the backlog](backlog.md) and [the lighter dossier](slow-views.md). One hub also lost power 10 s into the peak, and was started 10 s later.
It was run once, and the hosts stole 13 to 19% of the time. [Its report](fleets/third.jsonl). None of 103,464 acknowledged edits was lost from its author's laptop, and exactly the removed were out.
**The ten seconds held only in the morning. One dossier of 3,001 did not end with one digest.**

| The rush, seconds | Half | 90% | The last | The tail | The second run | Limit |
|---|---|---|---|---|---|---|
| The peer's API answers | 1.4 | 5.7 | 20.1 | 14.4 | 1.4; 4.8; 26.3 | |
| The text that it held is read | 3.1 | 10.0 | 46.6 | 36.6 | 3.3; 7.8; 47.3 | |
| **It has caught up** | **7.1** | **12.4** | **54.3** | 41.9 | 7.4; 13.6; over 63 | **1** |

| Laptops that return in | Half; 90%; the last, s | First nine tenths, %: computing; waiting for a core; on disk; waiting for others | The last tenth likewise |
|---|---|---|---|
| The morning | 0.40; 1.7; 7.0 | 26; 25; 6; **43** | 15; 36; 5; **43** |
| The peak | 2.0; 7.8; 109 | 6; 31; 5; **59** | 4; 25; 6; **65** |
| The outage | 4.5; 19; 48 | 4; **81**; 4; 11 | 7; **75**; 1; 17 |
| The rush | 7.1; 12.4; 54 | 2; **67**; 7; 23 | 4; **71**; 16; 9 |

| Single requests, s: typical; slowest 1% | Morning | Peak | Rush |
|---|---|---|---|
| A save | 0.013; 0.50 | 0.025; 5.8 | 0.028; 11 |
| An edit reaches one colleague | 0.29; 1.4 | 0.70; 18 | 0.64; 29 |
| An edit reaches all | 0.83; 4.4 | 4.3; 63 | 13; 44 |
| All enforce a removal | 2.6; 5.5 | 2.4; 55 | |

Over the whole rush, the cores spent 33% in programs, 26% in the kernel, 2% on packets' interrupts and 2% on the disk. The hosts stole 13%, and 21% was idle.

**What gained.** The morning's slowest 1% of edits fell from 77 s to 4.4, and the peak's of saves from 70 s to 5.8. Every laptop of the rush caught up. Two of the three hubs that were looked at came out of the rush with 19,300 links each, in about 800 MB and 1.7 cores.

**What did not.** The rush's median is as it was. A laptop still takes 227 ms of processor, against a limit of 30, and mostly waits for a core.

**Why the last were last.** In the rush, 69% of the last tenth were on a tenth of the machines, and they had three times the history. At the peak they were spread out, had four times the history, and waited for others.
Of the ten machines to which edits came latest, six lost 32 to 57% of their time to the hosts, and three of the other four had lost power.

### What stands in the way now

| | The measurement | What is known of the cause |
|---|---|---|
| 1. **One laptop differed at the end** | In the busiest dossier it held 8 operations more than the other 290, and showed another digest. It had opened in the rush on a restarted machine, taken 39 s to load, saved three edits up to 30 s late, and last changed 14 s before the audit. | By an independent reading of the records, the 8 are its own: **three acknowledged edits were on that laptop alone 20 s after they were saved.** It was receiving meanwhile, so its work was probably [waiting for a hub](late-hubs.md), which can take 30 s. The driver records no state of the gate. It also writes an arrival, at the end, for an edit that never came, so the slowest delays are lower bounds. |
| 2. **A restarted hub fills slowly** | It took about 45 s to regain 12,000 links, at 250 to 300 a second. After the split it never had more, though its neighbours had 19,300. | Its machine was only 5 to 7% idle, of which the hub got 1.2 to 1.4 cores of four |
| 3. **A full dossier's start on a busy machine** | The rush's last tenth took 945 ms of processor each, and the outage's 3.2 s | Not profiled. After a power cut it may replay what its snapshot lacks. |
| 4. **The peak's slowest tenth** | A tenth of the traced edits took over 50 s to reach their last member, though nine deliveries in ten took under 2.8 s | "All" includes the laptops on starved and restarted machines |

Nineteen seconds after the split had healed, 407 dossiers still had several digests. In the rush, 2,262 of the 12,000 laptops took over ten seconds.

Two peers said that a log "ends before its last write", and mended it. Neither machine lost power, though their peers may have been killed. The second run had one such line. [A kill alone gives it](bugs/kill_in_a_write_sounds_like_a_loss.md), and loses nothing.

## The questions for the fourth run

[One machine](third-runs-waits.md) reproduced the laptop that sent nothing, but not the split's slow healing. Only the full size can say:

1. Now that the gate asks for word beside a slow reading, does every dossier end with one digest, and is the peak's tail shorter?
2. Were the 407 dossiers unhealed, or were their digests read late? Each now has its time and its replica's state.
3. Do synced snapshots shorten the return after a power cut, and do fewer relayed packets refill a restarted hub sooner?

## The fourth run: `d2e6c0ca`

The same seed, sizes and faults, on other machines, after [the work on its waits](third-runs-waits.md), [the return](after-the-backlog.md) and [full dossiers](full-dossiers.md). It was run once.
**The hosts stole 6 to 9% of the time, where they had stolen 13 to 19, so an unknown part of each gain is theirs.** [Its report](fleets/fourth.jsonl).

None of 103,343 acknowledged edits was lost from its author's laptop, and exactly the removed were out. **The ten seconds were missed in every busy phase, though in the morning only just. Three dossiers of 3,001 did not end with one digest, where one had not.**

| The rush, seconds | Half | 90% | The last | The tail | The third run | Limit |
|---|---|---|---|---|---|---|
| The peer's API answers | 1.3 | 3.3 | 14.7 | 11.4 | 1.4; 5.7; 20.1 | |
| The text that it held is read | 3.0 | 5.7 | 16.3 | 10.6 | 3.1; 10.0; 46.6 | |
| **It has caught up** | **5.9** | **8.9** | **21.0** | 12.1 | 7.1; 12.4; 54.3 | [**1**](#the-limit) |

Of its 12,000 laptops, 668 took over ten seconds, where 2,262 had.

| Laptops that return in | Half; 90%; the last, s | First nine tenths, %: computing; waiting for a core; on disk; waiting for others | The last tenth likewise | Processor, ms: those; these |
|---|---|---|---|---|
| The morning | 0.29; 1.4; 10.3 | 28; 14; 4; **53** | 17; 20; 3; **60** | 111; 444 |
| The peak | 1.7; 5.4; 117 | 7; 27; 3; **64** | 4; 23; 4; **69** | 192; 1,028 |
| The outage | 5.3; 8.7; 67 | 2; **82**; 11; 4 | 3; **54**; 4; 39 | 137; 610 |
| The rush | 5.9; 8.9; 21 | 3; **72**; 5; 20 | 4; **72**; 7; 18 | 201; 525 |

| Single requests, s: typical; slowest 1% | Morning | Peak | Rush |
|---|---|---|---|
| A save | 0.009; 0.27 | 0.018; 2.1 | 0.012; 2.8 |
| An edit reaches one colleague | 0.21; 0.96 | 0.51; 15 | 0.38; 25 |
| An edit reaches all, at least | 0.53; 3.0 | 2.6; 55 | 1.6; 25 |
| All enforce a removal, at least | 1.8; 3.9 | 0.90; 43 | |
| Deliveries of edits that had not come when the laptop or the run was stopped | 1 | 5,358 | 870 |

Over the whole rush, the cores spent 32% in programs, 26% in the kernel, 3% on packets' interrupts and 2% on the disk. The hosts stole 8%, and 29% was idle. A laptop's shares leave out the time before its API answers, which is three tenths of a return in the rush.

**Why the last were last.** In the rush they had four times the history, and 47% of them were on a tenth of the machines. At the peak they had four times the history, were spread out, and waited for others.

Someone who wrote none of the code checked the records with a script of their own, and corrected this section. Replicas with equal counts of operations always had equal digests. They did not work out each duel's loser again.

### The answers

1. **No.** In each of the three dossiers, one laptop from the rush had caught up within ten seconds, and a minute after it opened still reported `awaits_hubs`. It was receiving, and sent nothing. Seven replicas on six laptops were in that state. Three acknowledged edits were still on no other laptop, two of them after 47 s. So asking for word beside the reading did not end it.
2. **They were read late.** This time 200 dossiers differed after the healing, and every one of the 272 replicas that differed had answered after the rush began. Among those that answered in time, none differed.
3. **The hub is quicker, and the outage only in part.** Its slowest tenth took 610 ms of processor, where it took 3.2 s, and its 90% fell from 19 s to 8.7. But its median rose from 4.5 s to 5.3, and its last from 48 to 67. The restarted hub had 12,700 links after 15 s, where 12,000 took 45. Each hub ended with 19,000 links or more.

### What stands in the way at the end

| | The measurement | What is known of the cause |
|---|---|---|
| 1. **A gate can stay shut for a minute** | Six laptops of 12,000. All seven replicas used the same hub, whose queue had drained 17 s before the end. | Not reproduced. By the code, a hub is waited for beyond 30 s while a long reply about any dossier is arriving. Word beside the reading waits for a gap between requests, and is asked only once. Those are the leads. To open the gate sooner would send text to someone whose removal the hub may hold. |
| 2. **The peak's slowest tenth** | A tenth of the traced edits took over 40 s to reach their last member, though nine deliveries in ten took under 1.8 s | As before, "all" includes starved laptops. In the third run it was 50 s. |
| 3. **A return costs seven times its limit** | 201 ms of processor, against 30, and then 72% of the wait is for a core | [No function has 3%](third-runs-waits.md#what-a-peer-costs). It needs fewer connections. |

## The questions for the fifth run

No run has told the program's delays from those of packing 40 laptops on a core, and the bug fixes of 0.5.0 were never timed. Only the full size has both the real hubs' crowds and the full dossiers.

1. Where do the slowest hundred edits and returns spend their time: in the save, at the author's gate, on the way, or at the last laptop?
2. How quick are dossiers whose members all have first call on the cores (`nice -20`), among the same hubs and faults?
3. How many gates are shut at a given moment, and what does a replica say while it is late?

## The fifth run: `146b7e65`

The same seed, sizes and faults as the fourth, but the hubs had eight cores, since the tunnel takes its share. It was run once. [Its report](fleets/fifth.jsonl). No acknowledged edit was lost, exactly the removed were out, and **every dossier ended with one digest.**

| The hundred slowest edits, mean seconds until | Saved | One colleague has it | Half | Nine tenths | All | Whose the last laptops were |
|---|---|---|---|---|---|---|
| The morning, which is the brief's peak | 0.0 | 0.1 | 0.4 | 0.6 | 25 | All on one machine of 125, from which its host stole 43% of the time |
| The peak, ten times that | 2.2 | 1.0 | 3.1 | 5.7 | 38 | 99 on two machines: 45 and 64% stolen |
| The rush | 0.8 | 2.4 | 3.3 | 5.3 | 21 | 93 on two machines: 56 and 36% stolen |

A colleague can have an edit before its author has the answer. **"Reaches all" measured the worst one or two machines.** A full dossier has members on nearly every machine, so one starved machine makes every edit of twenty dossiers late.

| Found | The measurement | So |
|---|---|---|
| Mail is much of a peer's work | The peak cost 1.8% of a core for each peer, and the outage 1.3% with the same typing but no removals. The largest functions looked up what labels name, and wrapped keys. | [Fewer visits](the-peak.md), and [cheaper lookups](smaller-return.md) |
| A hub's one writer was full | It was busy all the time whenever reads waited 1 to 4 s, which they did for 20 s of the rush and 25 s after a restart. The machine was half idle. | [Readers make the pages](waiting-for-hubs.md) |
| Returns waited for those reads | Laptops with a full dossier and first call on the cores had loaded after 1.0 s of the rush, and caught up after 6.1. Only 2 gates of 52,651 were shut in the morning, and 211 at the peak. | Receive before every hub is heard |
| The hubs were nearly full | 19,000 to 19,228 links each, of the 19,424 that 20,000 open files allow. That is also why the benchmark of 20,000 failed. | |

**Two faults of the rig.** Priority is not a core of one's own: on the worst machines the favoured laptops still waited for the disk and the tunnel. So the sample now has machines to itself (`--roomy`).
And one starved machine lost power with saves unanswered. Its colleagues waited for those edits to the end, so 662 returns in six dossiers are in the report as never finished. Without those dossiers, the rush took 5.1, 8.9 and 31 s.
The report now counts such edits as never saved, and owes them to nobody.

## The questions for the sixth and seventh runs

Machines differ more than builds do, so the old and the new build play the same fresh seed on the same machines. The 300 members of one full dossier have a core each, on 38 more machines.

1. What do the changes gain at full size, for the crowded laptops and for those with a core of their own?
2. Does the new build keep every promise with real hubs' crowds, power cuts and a split?

## The sixth and seventh runs: `146b7e65` and `d1202420`

`tideline-lab fleet --seed 640217 --waking-s 60 --roomy 38`, on 163 machines of eight cores and six hubs, with the faults of the earlier runs. Each build was run once, the old one first. The hosts stole 4 to 6% of the crowded machines' time from the old, and 4 to 5% from the new.
Reports: [old](fleets/sixth.jsonl), [new](fleets/seventh.jsonl). **In both, none of 103,000 acknowledged edits was lost, exactly the removed were out, and all 3,001 dossiers ended with one digest.**

| Seconds | Everyone, at 40 to a core: before | After | With a core each: before | After | Limit | Target |
|---|---|---|---|---|---|---|
| An edit reaches all at the brief's peak: median; p99 | 0.30; 1.75 | 0.27; 1.75 | 0.42; 1.6 | 0.34; 1.0 | 0.25 | 2 |
| At ten times that | 1.15; **30** | 0.72; **34** | 0.76; **3.0** | 0.57; 1.5 | 0.25 | 2 |
| During the rush | 1.35; **27** | 0.43; **14** | 0.36; **4.6** | 0.37; 1.05 | 0.25 | 2 |
| All enforce a removal at ten times the peak | 0.65; **25** | 0.40; **19** | | | 0.25 | |
| **The rush: half; 90%; the last** | 4.8; **7.9**; **33** | 3.2; **5.6**; **19** | 4.4; **5.5**; 5.8 | 0.98; 1.4; 4.4 | 1 | 2 at 90%; 10 |
| A return at ten times the peak, with a hub lost | 1.3; 4.4; **35** | 0.50; 1.2; **23** | 2.9; 5.3; **10.9** | 0.67; 0.88; 1.2 | 0.5 | |
| A return after the power cut | 5.4; 8.2; **16** | 3.9; 6.1; 9.2 | 3.0; 4.2; 4.3 | 0.82; 1.3; 1.35 | 1 | |
| Laptops of the rush that took over ten seconds | 419 | 68 | 0 | 0 | | 0 |

The sample is the second busiest dossier, with 53 to 67 traced edits in a phase, so its p99 is its worst. It had 86 laptops in the rush, each with a full dossier. Their other dossiers' colleagues were crowded, and the hubs were everyone's.
An edit's limit is an estimate: four hops down a tree of 210, at a mean of 35 ms on the line and a few in a sync, and one more for the unluckiest.

| The rush | Processor, ms | Computing; waiting for a core; on disk; waiting for others, % | API answers; text is read; caught up, mean s |
|---|---|---|---|
| First nine tenths, before | 185 | 3; **73**; 7; 17 | 1.3; 2.7; 4.4 |
| After | 140 | 4; **76**; 10; 10 | 1.0; 2.1; 3.0 |
| The last tenth, before | 554 | 4; **69**; 10; 16 | 2.9; 6.3; 10.0 |
| After | 418 | 4; **80**; 11; 4 | 2.0; 5.0; 7.1 |
| With a core each, before | 1,163 | 26; 3; 1; **69** | 0.04; 0.23; 4.1 |
| After | 706 | **49**; 11; 5; 35 | 0.03; 0.19; 1.1 |

**What gained.** With a core of its own, a laptop had mostly waited for its hubs and for its first partners. Hubs' reads at the peak waited 2 to 4 s, and now 2 ms. In the rush they waited up to 4.5 s, and now up to 0.3.
The changes went in together, so this run does not divide the gain. Their pages do, on one machine: [hubs](waiting-for-hubs.md), [the peak](the-peak.md), [the rush](the-rush.md) and [the return](smaller-return.md).

**What did not.** A running peer costs nearly what it did: 0.83% of a core in the morning where it took 0.85, and 1.62 at the peak where it took 1.79. **No gain can be claimed in the crowded edits' p99,** at the peak or in the rush, since one or two machines decide it.

**Someone who wrote none of the code** rebuilt the plan from the seed, and checked both runs with a script of their own. They found no breach, and the same figures. They added:

- Stolen time does not explain the faster returns. On machines that lost under 3%, the rush's median fell from 4.5 s to 3.0.
- The peak's medians hide the crowded full dossiers, whose own were 17 s and then 13. Sixty and 25 of the peak's times are lower bounds.
- Without the two worst machines before and the worst one after, the edits' p99 went from 9.8 s to 8.6 at the peak, and from 12.4 to 14.2 in the rush.
- In one full dossier, [thirteen laptops ended with trouble at a hub](bugs/honest_member_uses_up_a_hubs_day.md), which the report does not show.

### Why the last were last

| The hundred slowest edits, after; mean s until | Saved | One has it | Half | Nine tenths | All | The last laptops |
|---|---|---|---|---|---|---|
| The brief's peak | 0.01 | 0.06 | 0.27 | 0.41 | 1.3 | Spread out |
| Ten times that | 0.15 | 0.20 | 0.69 | 0.96 | 30 | **All on one machine,** which lost 60% of its time to its host for 35 s |
| The rush | 0.29 | 0.41 | 0.88 | 2.2 | 12 | 99 on two machines with 10% idle. For 68, the last laptop had just opened. |

| An edit reaches all at ten times the peak, p99 s, leaving out the worst | No machine | One | Two | Four |
|---|---|---|---|---|
| Before | 30 | 23 | 9.8 | 6.8 |
| After | 34 | 8.6 | 5.8 | 4.5 |

The hundred slowest returns of the rush spent 80% of their time waiting for a core, and 76 were on three machines. So of the crowded p99 at the peak, 1.5 s is the program's on a laptop's own core, about 3 s more is ordinary crowding, and the rest is the worst few machines.

### What stands in the way now

| Missed | The measurement | What it would take |
|---|---|---|
| The crowded peak's p99 | The peers' cores are two thirds busy on average, so a machine that loses over a third falls behind until the typing stops. Members of the busiest dossier there were 13,000 operations behind, with open gates, and knew of a removal only by its word. | Fewer frames: four in five are summaries and places. A starved peer also spends [30 to 60% of its thread on visits](the-peak.md#what-stands-in-the-way). |
| The crowded rush | 140 ms for each of twelve laptops on a core is 1.7 s, beside running peers that take four tenths of it. The limit is 30 ms. | [Fewer packets and page faults](the-rush.md#what-stands-in-the-way). Two seconds at 90% needs about a third of today's cost. |
| Hubs after a restart or a split | Long replies waited 6 to 10 s for their leases, while word and short reads did not | Not worked on |
| Hubs are nearly full | Up to 19,283 links of 19,424 | More files, or a seventh hub |

**A fault of the rig remains, in every run so far.** A replica counts as having its history once it holds as many operations as the dossier has edits. But a history has about 7% more operations than edits, so one that lacks 1% passes.
Any later edit proves that the history came, so this matters only where nobody had typed before the laptop opened: 54% of the morning's returning replicas, 8% of the peak's and 0.2% of the rush's. Those were timed only until they had loaded.
**The morning's returns are therefore too good,** and are left out above. The sample's dossier is always being typed in.

## Two hundred peers, on a quiet machine

`146b7e65` and `7c5f51d2` took turns on a machine that ran nothing else, with the seeds 90311, 90312 and 90313 and [the manual's command](../docs/SCALE.md#one-machine). No promise was broken. The new build's second run waited 12 s for its host's cores, and the old one's third 4.5 s.

| Seconds, by seed | Before | After | Target |
|---|---|---|---|
| An edit reaches all in the morning, p99 | 0.98; 1.05; 1.03 | 0.83; 1.28; 1.23 | |
| At the peak, median | 2.9; 0.58; 0.34 | 0.29; 0.91; 0.30 | |
| At the peak, p99 | 14.0; 7.8; 5.4 | **3.8**; **5.9**; 1.7 | 2 |
| All enforce a removal at the peak, at worst | 10.2; 5.4; 4.0 | 3.0; 5.3; 0.9 | |
| The rush: half | 8.7; 9.3; 8.6 | 6.1; 5.0; 8.2 | |
| The rush: the last | 10.7; 11.7; 11.0 | 8.5; 6.5; 10.6 | |
| A peer at the peak, % of a core | 2.7; 2.8; 2.8 | 2.6; 2.7; 2.8 | |

The cores are full at the peak with either build, which is [what stands in the way](the-peak.md#what-stands-in-the-way).

## One laptop

`bench whole-laptop --seed 77120 --jobs 3`, with 12 trials dialled and 9 through a hub. The two release builds ran at the same time, on twelve cores each. The quiet machine could not run this benchmark.

| Median; worst | Dialled: before | After | Through a hub: before | After | Limit |
|---|---|---|---|---|---|
| On screen, s | 0.77; 1.20 | 0.80; **1.08** | 1.40; 2.08 | 1.29; **2.07** | 0.5 and 1.25 |
| Until then, mean ms: computing; waiting for the line | 707; 81 | 512; 219 | 978; 419 | 650; 669 | |
| Processor time in all, s | 2.1; 2.6 | 1.6; 1.8 | 2.8; 3.8 | 2.0; 2.9 | |
| Peak memory, MB | 309; 331 | **254; 265** | 354; 385 | **271; 292** | |

A quarter less is computed, but **the screen is no sooner right,** since the laptop now waits for the line instead. [That](smaller-return.md#what-stands-in-the-way) is what stands in the way.
[A longer run](figures-of-0.4.0.md), of `d2e6c0ca`, had 100 and 75 trials.

## After the changes

The outside check of promises played 65 runs of all 32 profiles, with [one breach of the program's](bugs/restored_laptop_lacks_a_mark.md). Eight more of the audit's storms, with no hub, broke nothing.
The attacks and the audit were run only after all the changes had been merged, and not after each.
