# The slowest catch-ups

Our benchmark had two peers, no other partner and a plain past. This page is about what it hid. Times on real peers are from a debug
build on a machine with three times as much work as cores, so trust their ratios, the bytes, and the simulator's clock.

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

The last column is no better, and may be worse: every peer must still take in the junk that the removal's author had seen.
An edit that really is anchored in junk waits for as much of it as it needs.

The same order of sending cures a laptop that took junk from someone since removed: simulated on the field link, 1.4 s with 5 MB of junk and without,
against 6.7 s in order of arrival. Our first test of this passed without the cure, because all of the honest work was in the early pack. Real peers on faster links
still [take several times as long](../docs/PERFORMANCE.md#in-a-newsroom) with junk as without, and we have not found why.

## A typist who shut the network out

On the busy machine, `bench catch-up --flood --typing 20` timed out in 4 trials of 23. Meanwhile the peer had no session with its colleague, handled none of the
flooder's frames, and saved only some fifteen keystrokes a second. The user's jobs always went first, and one was always waiting. They now give way after 100 ms.
None of 30 trials then timed out, but four took 0.5 to 0.85 s against a median of 0.09, so the target of twice the median is missed there. We have not measured it on a quiet machine.

## A colleague who joined meanwhile

An outsider's notices were held only with their whole past, so that they could not learn what we hold. A new member is an outsider until their grant
has come, so each side sent the other every permission operation that there had ever been. Someone whom a sitting admin has invited may now link what we hold, and sends the newest 16 KiB first.

| Bytes beyond those for a known colleague, simulated | After 200 people have left | After 800 |
|---|---|---|
| With the whole past | 82 kB | 323 kB |
| Now | 17 kB | 17 kB |

On real peers, after 300, a catch-up fell from 555 kB to 177, where a known colleague takes 150. It still costs some round trips more.

## Padding

Two tests once ran at 3 bytes a millisecond, and were sped up when packs came to be padded. One failed from fixed patience. The other copies 400,000 identical keystrokes, which were
padded to 63 kB. A frame now needs a byte for 1,024 units of work, not 256, and both run at 3 again. Prose was never padded, so it gains nothing. The price is that a false pack
asks four times as much for each byte, which its sender's share of time still bounds.

## A cost that the cure brought

Choosing whose work goes first weighed the next 4 MiB for every pack, and walked all that was left of a history whenever a light author's tip lay
behind a heavy one's work. The cost fuzzer found serving growing with the power 1.35. Keeping the walk until it was sent gave 1.27, which was my
first guess and not enough. Keeping the weighing too brought it under the limit of 1.2.
