# The slowest catch-ups

Our benchmark had two peers, no other partner and a plain past. This page is about what it hid. The sections before "A thin line" were timed on an optimized build and a quiet machine.
The others were mostly timed on a debug build with three times as much work as cores, so trust their ratios, the bytes, and the simulator's clock.

## One trial in twenty took a quarter of a second

**How we knew.** On a quiet machine, `catch-up --flood --typing 20` had a median of 33 ms and a p99 of 242. A keystroke meanwhile took up to 230 ms, where `e437d16` had taken 68.
Amid three newcomers a catch-up took 0.7 to 1.8 s.

We suspected the index of sentence records, snapshots, and the flooder's signatures. **None of the three was the cause.** What settled it in one run was a timeline: a build in which
some forty functions appended their start, duration and processor time to one file for all the processes, read at the slowest trials. A profile had shown nothing, since each cause is rare.

| Found in the timeline | Cause | Cure |
|---|---|---|
| One call to choose a pack took 190 to 290 ms | To leave out excluded work, the sender walked the whole past of what a peer lacked. The flooder holds little, and dials again twice a second. | Packs are chosen from a window of 4 MiB: 10 ms |
| After that cure, it still took 219 ms | A revocation that is pushed is one operation, so it fitted the window, but its past is everything | A walk stops after 4,096 runs, and all that came before goes by windows |
| The colleague made packs for 520 ms on end | It gave way only once a send queue was full. Packs of typing are smaller than a queue, and loopback drains them at once. | Whoever has been sent 128 KiB without a break is in the background |
| Committing a removal took 456 ms | It hid 20 MB in steps of 64 characters, and measured each paste by reading it | A leaf, and a page, at a time: 55 ms |

| One machine, milliseconds | Before | After |
|---|---|---|
| Loopback: median, worst (40 and 100 trials) | 44, 323 | 32, 50 |
| A keystroke meanwhile, worst | 233 | 23 |
| Amid three newcomers, against 50 without (two trials) | 1,300 and 1,800 | 58 and 58 |

The last row also gained from mending the benchmark: on eight cores, one newcomer had shared the returning laptop's two.

| Considered | Why not |
|---|---|
| Keep the past of the essentials up to date | It shrinks at each removal, so it would be walked again just when a catch-up ends, and at each start |
| Make packs on another thread, from a copy | Choosing needs the session, and the simulator could no longer run the real code. On two cores the work would still compete. |
| Run a keystroke ahead of saving the inventory | It gains 3 ms, but a removal could then be seen before it is listed |

The records' index did turn out to cost something, once records had grown: a user's first keystroke in a sentence that a colleague had just changed spent 38 ms indexing all of each author's
records. They are now indexed 512 at a time, and it takes about 20 ms, once.

**What is left of a keystroke's wait** is one step that cannot be put aside. The longest are the end of taking a pack with a removal in it (admission 1 ms, encoding 1.5, fsync 1,
deciding 1.5, and the inventory's four fsyncs 3), and a background pack at 10 ms. To reach one fsync and 3 ms, a keystroke would have to be signed on a dossier that another thread is changing.

## A return that waited for a relay

**How we knew.** A laptop with 50,000 keystrokes of its own took 375 to 395 ms to reach six members on loopback, of which the last 210 were silence, and 7.5 s on the field link.

The author held the work back from five members, so that the sixth would pass it on. Those five had asked the author for everything, and so did not pull from the sixth. Each waited for the other until the hold
ran out, and then the author uploaded it again. A member now stops counting on a partner who gives up its clearance. An early pack had also not counted as an upload, so the work went to two members at once.
With both cures it takes 180 to 220 ms, and 4.9 to 5.9 s.

## A first copy from several partners at once

**How we knew.** In the full-size script of faults, a wiped laptop with seven partners on the hotel link took 39 s and 52 MB. The simulator then showed 2.5 copies with six partners, where one partner sends one.

Each partner holds the history in its own order of arrival, and names its bulk by the first operation in that order. The source's next pack seldom holds that one, so it seemed to be bringing something else, and a second
sender was cleared. That test is no longer made during a first copy, whose source brings everything: 1.11 copies.

**A long return had the same fault, and two more.** Six colleagues each wrote 300,000 keystrokes apart and then met. A real laptop that came back to them on 1 Mbit/s took 51 s and 6.5 MB, where one partner took 17.5 s and 2.15 MB.

| Cause | Cure | Copies, simulated |
|---|---|---|
| The first sender seemed to be bringing something else | Not if it has been asked for the waiter's operation too | 2.8, then 1.11 |
| After 20 s, a waiter whose operation came late in the sender's order was cleared anyway | Only the waiter can tell that a receipt is for part of its bulk, so it then asks again | 1.76, then 1.10 |
| When colleagues called the laptop, its tips cleared them all, since none had yet sent a byte | On a return, tips are `busy` while another partner may have anything for us | 2.9, then 1.10 |

The simulator passed after the first two cures, and real peers still took 39 to 48 s in about half of the runs: only they dial from both ends. With all three it takes 20 s and 2.5 MB, which is 1.16 copies.
A flooder can keep his clearance for 20 s by claiming to hold the waiter's operation, if he fills the line. One long frame already let him do that.

**A wide line still gets a second sender**, since the ping shows room, although the receiver's processor may be the limit. We tried pinging nobody while news came at 300,000 keystrokes a second.
The simulator has no processor, so no test of ours failed without that, and we left it out.

## A thin line got an import from everyone

**How we knew.** With six partners, a 2 MB import took 25 s over 1 Mbit/s, where one partner took 8. A one-word edit waited 15 s behind it.

| Cause | Cure |
|---|---|
| Patience was a fixed time, and a pack takes seconds, so every partner was asked in turn | The host says when bytes arrive, and the receiver clears one sender at a time |
| Relays announce each pack, so two pulls named different parts of one import and both were answered | The same: a pull asks, and only a clearance starts a bulk |
| Digests differ while a bulk is in flight. After two seconds that began a new epoch, which forgot what had been sent. **One partner alone sent 1.5 copies** in the simulator. | No repair while a bulk is moving |
| An author sent it to all who asked | They hold it back while another member is about to pass it on |
| A live edit went ahead only of packs that had not been made, and the transport had taken 3 MiB | It goes by the lane |

| Simulated, 1 Mbit/s shared by all of the laptop's connections | One partner | Six | Copies |
|---|---|---|---|
| It receives 2 MB | 5.8 s, 635 kB | 6.0 s, 703 kB | 1.11 |
| It receives 6 MB | 16.2 s, 1,887 kB | 16.8 s, 2,058 kB | 1.09 |
| It uploads 2 MB | 5.3 s, 627 kB | 5.7 s, 670 kB | 1.07 |
| It uploads 6 MB | 15.3 s, 1,878 kB | 15.7 s, 1,923 kB | 1.02 |
| Real peers behind `tc`, receiving 2 MB | 7.6 s, 926 kB | 9.1 s, 1,093 kB | 1.18 |

Most of the excess is pings. We wanted no such mechanism, and could not do without it: to a clock, a thin line and a partner who trickles look the same.

| Considered | Why not |
|---|---|
| Patience that follows the bytes, and nothing else | Whoever sends a byte a second holds up an import for ever, and so does an honest colleague on a worse link |
| Ask a second partner, and cancel the slower | The transport has megabytes by then, and only closing the stream takes them back |
| Cut packs into parts, with a window of credit | It would repeat QUIC's flow control, and put compression on the dossier's thread |
| Small packs | A pack must end at a signature, and an import has one for each 500 kB |

These were reasoned about and not built. **Wrong turns**, each found by a test:

- A flooder's clearance made an honest catch-up ask first, and miss its two round trips. A sync that the user asks for no longer does.
- We counted only packs that were *taken* as a sign that the first sender was bringing something else. A flooder whose packs were declined then held his clearance for 20 s.
- A request that crossed its clearance was read as giving that up, so a second partner was cleared: 2.6 copies.

## Honest edits behind a flood

**How we knew.** While an editor showed each of eight peers a different 20 MB, an honest edit's p99 was 23 s (`bench siege --attack pastes`).

We guessed that edits were queued behind junk on the network, or were anchored in it. So live edits went by the lane, and other people's work ahead of a heavy
author's. That changed nothing that we could measure. The queue was inside the receiver. Each stream passed its dossier's thread one frame at a time,
and the thread took streams in turn, so a typist's twenty keystrokes a second were taken at the rate of one for each round of long packs, and fell ever further behind.

| One run each, 200,000 operations | Median | p99 | All agree after the removal |
|---|---|---|---|
| Before | 10.0 s | 14.0 s | 23 s |
| The lane, and light work first | 5.8 s | 25.7 s | 59 s |
| And short frames wait together, and get half of the thread's time | **0.15 s** | **0.49 s** | 37 s |

An edit that really is anchored in junk waits for as much of it as it needs.

**The last column** is mostly the junk that the removal's author had seen, which every peer must take in: up to 160 MB. An optimized build took 26 s, with sixteen peers on eight cores. Several seconds of that were the
benchmark's own, which hashed all that text on each peer in turn at every look. It now waits for the removal to be applied, and compares digests afterwards. The rest was pasted text read a character at a time,
five or six times for each pack. It now takes 5 to 6 s if the removal comes after ten seconds of flood, and **8 to 10 s** if it comes after three: peers that have not yet applied it go on
relaying junk which it will exclude. Holding that back would leave the admin as the only source of the rest, so we did not. The machine is saturated throughout, and the attacker's eight copies share it.

The same order of sending cures a laptop that took junk from someone since removed: simulated on the field link, 1.4 s with 5 MB of junk and without,
against 6.7 s in order of arrival. Our first test of this passed without the cure, because all of the honest work was in the early pack.

Real peers still took several times as long with junk as without. One cause was the 456 ms above. The other was that the laptop began to upload the junk before the removal had reached it: 345 kB where the
difference is 98, in front of its own acknowledgements. Someone else's flood now waits for the permission operations that the receiver's tips named. The wait is bounded, since each side's may build on the other's flood.

## A typist who shut the network out

On the busy machine, `bench catch-up --flood --typing 20` timed out in 4 trials of 23. Meanwhile the peer had no session with its colleague, handled none of the
flooder's frames, and saved only some fifteen keystrokes a second. The user's jobs always went first, and one was always waiting. They now give way after 100 ms.
None of 30 trials then timed out, but four took 0.5 to 0.85 s against a median of 0.09, for [another reason](#one-trial-in-twenty-took-a-quarter-of-a-second).

## A colleague who joined meanwhile

An outsider's notices were held only with their whole past, so that they could not learn what we hold. A new member is an outsider until their grant
has come, so each side sent the other every permission operation that there had ever been. Someone whom a sitting admin has invited may now link what we hold, and sends the newest 16 KiB first.

| Bytes beyond those for a known colleague, simulated | After 200 people have left | After 800 |
|---|---|---|
| With the whole past | 82 kB | 323 kB |
| Now | 17 kB | 17 kB |

On real peers, after 300, a catch-up fell from 555 kB to 177, where a known colleague takes 150. It still costs some round trips more.

**Tips still grow with the past**, for any colleague, since they name the log of everyone who ever wrote. With a known colleague and a new one, a catch-up took 97 and 127 kB after 100 people had left, and 161 and 217 kB after 1,200.
Those logs could be summarised, but two peers who differ by a removal would then disagree about which they are, and each catch-up would pay a round trip to find out.

## Padding

Two tests once ran at 3 bytes a millisecond, and were sped up when packs came to be padded. One failed from fixed patience. The other copies 400,000 identical keystrokes, which were
padded to 63 kB. A frame now needs a byte for 1,024 units of work, not 256, and both run at 3 again. Prose was never padded, so it gains nothing. The price is that a false pack
asks four times as much for each byte, which its sender's share of time still bounds.

## A cost that the cure brought

Choosing whose work goes first weighed the next 4 MiB for every pack, and walked all that was left of a history whenever a light author's tip lay
behind a heavy one's work. The cost fuzzer found serving growing with the power 1.35. Keeping the walk until it was sent gave 1.27, which was my
first guess and not enough. Keeping the weighing too brought it under the limit of 1.2.
