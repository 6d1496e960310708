# A full dossier in a fleet

## The problem

In [the third run](where-the-time-goes.md#what-stands-in-the-way-now) the slowest returns were of laptops with a dossier of two million edits. They took 0.9 s of processor time, and 3.2 s after a power cut, against a limit near 30 ms.
Nobody had profiled one. We guessed at the load, at page faults, and at a replay of what the snapshot lacks.

**The first two guesses were wrong.** Such a home, from `fleet --prepare`, starts, shows its text and catches up from one colleague in 0.14 s. The second appears only among other peers and a hub:

    tideline-lab fleet --seed 2 --people 15 --dossiers 1 --full 1 --collaborators 14 --absent 286 --yardstick 1 --rate 800 --pace 0.25 --hub HUB --records FOLDER

Its four laptops of the rush took 0.6 to 1.0 s each. This is their first 3.5 s, from stacks sampled at 400 Hz, in a build without link-time optimisation:

| For each laptop | ms |
|---|---|
| Loading, and the text | 85 |
| Taking in the 20,000 edits that it lacked, from colleagues and the hub | 150 |
| **Finding the operations that the hub's labels name**, which on a first visit is the whole history's | 114 |
| The rest of that visit | 70 |
| **Envelopes for the removed**, nearly all in X25519 for each of 300 readers | 108 |
| Probes to and from the removed, which hash old ids | 106 |
| The network's thread | 123 |
| All else | 114 |
| In all | 870 |

So small a fleet overstates what the removed cost, since every laptop meets them. Its hub began empty, as the large run's did.

## After a power cut

A new snapshot was never synced, and the old one was removed at once. So a power cut before the system wrote it back took both, and the next start replayed the whole log: 2 s here, where a start takes 0.07.
A test on the disk that forgets shows that loss. That it caused the large run's 3.2 s is an inference, since its records do not say which laptops had a snapshot.

| Option | Why not, or why |
|---|---|
| Keep the old one until the next | 30 MB more on every disk, for good |
| Remove the old one a minute later | Nothing says that the new one is on the disk by then, and a first snapshot has no old one |
| **Sync the new one first** | Four syncs, on the thread that writes it. The long one took 13 to 20 ms here. A dossier that closes waits for them. What they do to a save on the same disk was not timed. |

After a kill, a start replays what came since the snapshot: 27 ms for 20,000 edits. Writing it again would take 70 ms and 31 MB, so the threshold stays at 30,000.

## What each change gained

The core and the store alone, on one thread, with link-time optimisation. Figures are processor time, as medians of three runs taken in turn.

| Change | Of | Before | After |
|---|---|---|---|
| Signatures stay in the snapshot; the tables are read in parts; a word of groups takes 12 bytes, not 16 | Reading a snapshot | 33 ms, 5,500 page faults, 14.2 MB | 28 ms, 3,560, 12.0 MB |
| Each signature has its operation's id beside it | Finding the 19,700 that all the blocks end in, just after a load | 50 ms, 13.8 MB | 8.5 ms, 2.0 MB |
| The same | Packing the whole history | 320 ms, 36 MB | 265 ms, 29 MB |
| A checkpoint is read alone, and its page is not kept | A catch-up of 20,000 just after a load, without signatures | 29 ms, 1,240 page faults, 6.1 MB | 27 ms, 690, 3.9 MB |

The first row's three were built together. By their sizes, the signatures are 1.5 MB of its memory and the groups 0.7, and the parts are half of its page faults.
A signer also remembers the secrets that it shares, so only its first envelope takes any X25519.

**What they cost.** The snapshot is 0.6 MB larger. A replay is as it was, within 1%.
The ids help only where this copy keeps the signature at which a label ends. A fleet's homes all have the same blocks, which flatters that: work that arrived live is joined at other places on each laptop.

### On real peers

Both builds lack link-time optimisation, and took turns on three cores of a busy machine.

| | Before | After |
|---|---|---|
| A start and a catch-up from one colleague, medians of 7: processor time; page faults; the process's own memory | 138 ms; 10,200; 29 MB | 138 ms; 7,900; 24 MB |
| `start --seed 1`: two medians of 10; the home | 73, 85 ms; 44.1 MB | 70, 77 ms; **44.8 MB** |
| `first-copy --seed 1`, median of 3 | 3.3 s | 3.3 s |
| The fleet above: labels; the envelopes' X25519 | 114; 88 ms | 15; 26 ms |
| The same profile, in all | 870 ms | **870 ms** |
| That fleet with seed 3, until a laptop of the rush has caught up: the mean of four, in two runs | 637, 721 ms | 498, 679 ms |

**So the parts fell, and the whole has not been shown to.** A fleet's runs differ by whom each laptop meets. In the second profile, probes to the removed took 119 ms where they had taken 69, partly since they now read the pages that the labels used to.

A build without link-time optimisation flatters no figure and distorts every profile: it takes 2.5 s for a replay that otherwise takes 1.47.

## Built, and lost: names abreast

We took hashing to be the cost of finding a name, since a build without inlining showed it so. [The patch](names-abreast.patch) finds and makes many names at once, with sixteen runs hashed abreast.
The 19,700 took 48 ms against 50 just after a load, and 23 against 27 with their pages in memory. Reading 12,000 pages was half of it, and with AVX2 a lane's hash still costs half of a plain one.

## What stands in the way

| Target | Floor | Measured |
|---|---|---|
| A return in 30 ms | | The largest part left in the small fleet is probing. A peer that gives no tips is asked about some 25 places in each of 300 logs, all hashed again. Asking first about the tips alone might spare most, for one more round trip before a removed person is told. Not built. |
| Start to text in 40 ms | About 35 ms of processor time, while a load checks all that it will read | The process takes 8 ms, the log 6, the snapshot 28, matching the two 3 and the text 8. Copying and decrypting 37 MB is about 20 of those. |
| A catch-up in 12 ms | 7 ms | Just after a load it takes 27 ms and its signatures. About 5,000 reads of the snapshot are a third of that. |
| A first copy in 0.7 s | 0.46 s of hashing on this machine, in one chain | A replay takes 1.47 s: hashing new edits 31%, finding and hashing old links 22%, and no other function over 3%. It was not made faster. |
| 25 MB of disk | 21 MB | That is the log and the checkpoints. Hints are 4 MB and the other tables 17. Only a compressed log, which is a change of format, would leave room for them. |
| A save during a catch-up in 16 ms, with 4 ms syncs | 8.5 ms | A removal holds the dossier's thread for six syncs in a row: its block, its proofs and the inventory. Seven more follow for the inventory and the anchor, and a save goes only between the two stretches. They would have to leave the thread, with every promise that waits for them. Not built. |
| 200 collisions in 100 ms | | 2.4 s of processor time, of which asking who had seen what is a quarter, and no other part a tenth. Only describing fewer can reach it. |
