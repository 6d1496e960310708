# The rush: what a return can do without

## The problem

In [the fourth run](where-the-time-goes.md#the-fourth-run-d2e6c0ca) a returning laptop cost 201 ms of processor against a limit of 30, and mostly waited for a core. A flat profile had found no function above 3%.

## The measurement

A script started 117 peers and then 53 more at once, on four cores, with six hubs on a fifth. Half of the 53 had run before and been killed, and half had never read a mailbox. The homes came from
`tideline-lab fleet --seed 77 --people 170 --full 1 --yardstick 12 --prepare`, in two shapes:

| Shape | Further options |
|---|---|
| Small | `--dossiers 20 --collaborators 60 --operations 400000` |
| Large | `--dossiers 5 --collaborators 110 --absent 190 --operations 600000` |

The homes were in memory, the network had no delay, and the builds had no link-time optimisation. Compilers shared the machine, so **processor times vary by a fifth between runs**, and counts by a tenth. The seed was always the same.

Samples of whole cores were grouped by their callers, not by function. In the first six seconds of the small shape, for each laptop that returned:

| Cause | ms, about |
|---|---|
| Its eight or nine connections and their sessions: here; at the other ends | 55; 80 |
| Hubs' links and mailboxes: here; at the hubs | 30; 16 |
| Loading, mostly by replaying dossiers too small for a snapshot | 20 |
| The start, until the API is served | 15 |
| Taking the missed edits from a colleague | 3 |

A new connection carries about 50 packets in its first second, many of them bare acknowledgements. Two are enough to catch up with. There already was a rule to add partners slowly when timers were late,
but the first dials went before any timer had fired.

## What was changed

**A peer knows before its first dial that cores are short.** Linux says how long a thread has queued, and in how many turns. A starting peer in the rush waited 7 to 47 ms a turn, and a calm one under 1.5.
From 5 ms it puts off what a catch-up can do without. Other systems have only the late timers. A laptop with cores to spare, or a dossier with no hub, does as before.

One run each of the small shape, by a switch that is not committed. The figures are for each returning laptop, until the last has caught up.

| | Connections | Datagrams | Processor, ms: own; partners; hubs | 90% are done, s |
|---|---|---|---|---|
| None of them | 7.6 | 325 | 119; 63; 11 | 2.05 |
| Only: two partners, then one every four seconds | **4.5** | 244 | 109; 47; 8 | 1.88 |
| Only: gossip begins four seconds later | 7.1 | 290 | 119; 50; 9 | 2.10 |
| Only: the first visit to a mailbox waits for a colleague | 7.5 | 358 | 127; 66; 8 | 2.28 |
| All three | 4.3 | **192** | 105; 43; 8 | 1.87 |

The visit's wait showed no gain by itself. It ended as soon as any partner had nothing new, and one of eight had usually just returned too. It now needs all of them to say so, which was not timed alone.
A pushed alarm ends that wait, whether cores are short or not.

| Also | By itself |
|---|---|
| The API's routes are listed and parsed once, and five layers wrap the whole router in place of each route | The start's own function took 6.1 ms, from 9.5 |
| The network's interfaces are not read a third time | About 1 ms |
| The record of the API's address is not synced | No sync before the API answers, where there were two, or three after a kill. A home's first `up` still has four for the editor's address. |
| That record is read back every four seconds, not every second | 0.05 ms a second, by the profile, which is below the noise of an idle peer |

## All together

Alternately with the build before. The later one also has the new way of hearing word of removals, which is part of the large shape's gain.

| Before; after | Half are done, s | 90% | The last | Processor on all ends, ms | Datagrams |
|---|---|---|---|---|---|
| Small | 1.34; 1.38 | 1.86; 1.63 | 2.14; 1.85 | 171; 145 | 343; 206 |
| Small, again | 1.55; 1.36 | 1.91; 1.56 | 2.16; 1.82 | 173; 144 | 324; 202 |
| Large | 2.58; 2.00 | 3.28; 2.26 | 3.55; 2.39 | 281; 188 | 335; 173 |

**Most of the work is put off, and not saved.** After six seconds the small shape had cost 235 and 243 ms before, and 213 and 220 after, with partners still to add. An idle peer costs what it did.

## What it costs

While cores are short, a laptop whose first two partners withhold, or are slow, waits four seconds for a third. Its hubs are still heard, and one of its partners is always of its own choosing. A copy that may lack a removal is exempt.
Turns that heal a split do not wait. Work that only a hub holds can come up to eight seconds late, if a colleague has brought something else. A lost record of the API's address is back within four seconds, not one.

## Tried, and not kept

| | Outcome |
|---|---|
| One partner at first | 2.4 connections, 113 datagrams and about a tenth less processor time. But three times in ten that partner has just returned too, and he may be the person removed. |
| The hub tells nobody of a busy newcomer for four seconds ([the patch](quiet-arrival.patch), less its one caller) | From 4.5 connections to 4.3. We had guessed that colleagues' dials were two in five, but they mostly take the place of the newcomer's own. |
| Running peers noticing the rush too | The scheduler favours a thread that has slept: they waited 0.5 to 5 ms a turn, which is too close to calm |
| Homes copied afresh for each run | A copied home is taken for a restored backup, and saves its inventory four times. The first profiles were of that. |

## What stands in the way

| | Measured |
|---|---|
| **Idle, 2 ms a second here** | Twelve connections need three packets a second, since the transport allows no ping to be more than five seconds from the last. Those bring ten wake-ups: a ping's, its delayed acknowledgement's, and those of timers that have since been put off. QUIC and the runtime's waiting are half of it, and we cannot choose their timers. Fewer partners would help withholders. |
| **Each packet** | With typing, the network's thread took 5.3 ms a second for 13 datagrams sent. QUIC had 1.9 and the runtime's waiting 1.0. Our streams had 0.6, and the probes and the reviews of partners 0.15 each. It needs fewer packets. |
| **Fresh memory** | A small return has 2,900 page faults. Relocating the program has 611, and 2.5 ms. A fixed address would save those, and give up the random layout of a program that faces strangers. Dossiers' threads have 1,100. |
| **Small dossiers are replayed** | 13 of a return's 94 ms, since no snapshot is made below 30,000 operations. A lower bound was not tried. |
| **Syncs in a row** | Four before a small catch-up is shown, and two more for each hub on the day's first visit. On a disk, a return's syncs, renames and opens took 14 ms of processor, by one of the first profiles. |
| **Cold caches** | Sending one packet costs about 35 µs in the kernel and as much again in QUIC. The program has 72 MB of code. Laying that out by a profile was not tried. |
