# Congestion control: the library's CUBIC, shielded from random loss

## The problem

We first shipped a controller of our own, in the style of TCP Westwood, because CUBIC uses a tenth of the field link. When we measured how it
shares a link, it left CUBIC 5–10%. We kept it for a day all the same, which was a mistake: a first copy or an import would have crowded out
everything else in the house. The rule is that a controller which starves others, or gains little, gives way to the library's.

`alternatives/congestion` runs each contender on the library's QUIC and the emulated links. All figures are from one machine with eight cores.

    cargo run --release -p congestion -- field -c cubic:256,filtered:256 share
    cargo run --release -p congestion -- field -c cubic:256,filtered:256 exchange 35000 25000 300

## A catch-up needs only a larger first window

From dialling until 35 kB has gone up and 25 down. Median / p99 of 300 trials:

| Controller, first window | Office | Hotel | Field |
|---|---|---|---|
| CUBIC, 12 KiB (the default) | 328 / 575 ms | 617 / 1,550 ms | 2.8 / 7.6 s |
| CUBIC, 64 KiB | 187 / 205 ms | 343 / 495 ms | 1.9 / 8.3 s |
| CUBIC, 128 KiB | 174 / 206 ms | 340 / 484 ms | 2.2 / 8.5 s |
| **CUBIC, 256 KiB** | 172 / 187 ms | 342 / 797 ms | 1.9 / 4.7 s |
| CUBIC, 1 MiB | 171 / 184 ms | 340 / 478 ms | 1.9 / 8.0 s |
| NewReno, 256 KiB | 172 / 185 ms | 341 / 475 ms | 1.9 / 7.1 s |
| BBRv3, 12 KiB | 330 / 341 ms | 833 / 1,130 ms | 3.9 / 12.0 s |
| BBRv3, 256 KiB | 171 / 181 ms | 339 / 489 ms | 1.9 / 4.8 s |
| Westwood, ours | 170 / 183 ms | 337 / 477 ms | 1.9 / 4.4 s |

Once the window holds the exchange, the controller makes no difference, so ours gained nothing here. 64 KiB holds it, but the window also sets the
pace, and that costs the office link 15 ms. The scatter of the p99 is chance: it is whether three trials lost [the handshake's last packet](lost-packets.md).

## A first copy is where they differ

5.4 MB down, with a first window of 256 KiB. Medians of five:

| Controller | Office | Hotel | Field |
|---|---|---|---|
| CUBIC | 0.84 s | 6.6 s | over 120 s |
| NewReno | 0.98 s | 13.4 s | over 120 s |
| NewReno that cuts by only 5% | 0.90 s | 6.0 s | 26 s |
| BBRv3 | 0.81 s | 6.3 s | 105 s |
| Westwood, ours | 0.69 s | 6.0 s | 25 s |
| **CUBIC behind a filter** | 0.91 s | 6.1 s | 27 s |

BBRv3 backs off from 2% of loss, which is just what the field link has. So none of the library's controllers will do as it comes.

**The filter** (`tideline-net/src/congestion.rs`) has no window of its own. It withholds a loss from the library's CUBIC if the round trip shows no
queue and under 5% of packets are being lost. Wherever a link is really full there is a queue, and it is then CUBIC exactly.

## Sharing

Shares of the link in a long download, from the tenth second to the sixtieth. The call is a steady stream at a quarter of the link's rate, and its
figure is what it loses to a full queue. Each cell has the contender's share beside CUBIC, then CUBIC's, then the call's loss.

| | 20 Mbit/s, 80 ms | The same, with a queue of 20 ms | 8 Mbit/s, 300 ms, a queue of 20 ms | Hotel | Field |
|---|---|---|---|---|---|
| CUBIC | 47, 48, 0.15% | 46, 48, 0.14% | 47, 39, 0.66% | 37, 45, 0.30% | 13, 13, 0.13% |
| NewReno | 35, 60, 0.08% | 42, 49, 0.07% | 21, 66, 0.47% | 28, 31, 0.14% | 6, 14, 0% |
| The gentle NewReno | 69, **27**, 0.76% | 68, **27**, 0.50% | 76, **18**, 0.67% | 67, 28, 1.14% | 55, 13, 0.23% |
| BBRv3 | 65, **28**, 0.33% | 67, **27**, 0.15% | 33, 53, 0.34% | 59, 34, 0.23% | 18, 16, 1.25% |
| Westwood, ours | 65, **30**, 0.15% | 88, **2**, **8.1%** | 78, **2**, **5.5%** | 69, 26, 0.17% | 86, 9, 0.45% |
| **CUBIC behind a filter** | 52, 43, 0.14% | 48, 46, 0.06% | 45, 40, 0.53% | 61, 34, 0.18% | 68, 20, 0.19% |

A fair contender leaves CUBIC what another CUBIC would. The filter does, everywhere; where packets are lost at random it takes what CUBIC cannot use.
The gentle NewReno is as quick, needs no code at all, and halves CUBIC's share. Westwood is worst where the queue is too short for it to notice.

## What it costs, and what we did not measure

- A first copy on the office link takes about 0.2 s longer than with Westwood, whose first window was 1 MiB there.
- A first window of 256 KiB is twenty times the usual. A long transfer on a thin link begins with a burst that overflows the queue, for a few round trips.
- The emulator's queues drop from the tail. Behind a policer, which has no queue, the filter could take up to 5% of loss for chance.
- The call never slows down. A real one would, on seeing the delay that any of these causes.

*A wrong guess:* we expected to have to write the fair controller ourselves. The only thing wrong with CUBIC was what it was told.
