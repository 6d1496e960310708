# Transport

`tideline-net` is QUIC from iroh 1.4, with our own congestion controller. `tideline-netem` is the network on
which it is measured. All figures come from one shared 32-core machine, with a load average between 3 and 37.

    cargo run --release -p tideline-netem --example measure -- exchange office 150000 150000 300
    cargo run --release -p plain-quinn -- iroh 50

## iroh or plain quinn

The worry was memory: a whole idle peer may use 30 MB and 1% of a core. One endpoint on a single-threaded
runtime, over 20 idle seconds, one run each:

| Connections | quinn | iroh | iroh with discovery |
|---|---|---|---|
| 0 | 7.7 MB (0.8 private), 0.001% | 15.3 MB (2.1), 0.002% | 16.2 MB (2.3), 0.02% |
| 10 | 9.7 MB (1.4), 0.06% | 16.9 MB (2.5), 0.08% | 18.8 MB (3.5), 0.13% |
| 50 | 11.4 MB (3.4), 0.19% | 21.0 MB (6.7), 0.29% | 24.3 MB (8.8), 0.35% |

None keeps a thread of its own, and a pinned socket (below) costs the same as iroh's. iroh doubles the memory,
but most of that is code, which the peers on one machine share. It buys relays, hole punching and dialling by key,
so it stays, and quinn is in `alternatives/plain-quinn`. A connection costs about 100 kB and 0.006% of a core: to
stay under 30 MB, a peer should hold tens of them, not hundreds.

## Congestion control

The clock runs from dialling until 150 kB has gone each way and the dialler holds a receipt. The floor is two round
trips plus the bytes. Median / p99, of 60 to 300 trials:

| Controller | Office | Hotel | Field |
|---|---|---|---|
| Floor | 172 ms | 455 ms | 3.7 s |
| CUBIC, 12 kB first window (the default) | 502 / 520 ms | 967 / 1,940 ms | 6.0 / 12.9 s |
| BBRv3, 12 kB | 581 / 974 ms | 1,450 / 1,730 ms | 9.8 / 26.7 s |
| CUBIC, 256 kB | 213 / 215 ms | 486 / 630 ms | 4.5 / 8.6 s |
| BBRv3, 256 kB | 250 / 263 ms (see the first wrong guess) | 627 / 784 ms | 5.8 / 10.7 s |
| Ours | 178 / 217 ms | 472 / 625 ms | 4.2 / 7.6 s |

The other controllers ran in a test build with optimized libraries, and all but CUBIC on the office link with
the smaller window for strangers. Rerun with the larger, CUBIC at 256 kB was no better: 507 ms and 4.7 s.

The slowest trials of ours were 272 ms, 1.26 s and, with an earlier first window, 11.3 s. Hotel's p99 is one lost
packet, which costs a round trip. For a catch-up, the first window is nearly everything. First copies are why we
have a controller of our own. Medians, of 2 to 20 trials:

| Controller | Office, 15 MB | Hotel, 15 MB | Field, 3 MB | Field, 3 MB down and 0.6 up |
|---|---|---|---|---|
| CUBIC, 256 kB | 1.57 s | 25.8 s (worst 42.9) | over 55 s | over 55 s |
| BBRv3, 256 kB | 2.31 s (on a loaded machine) | 17.5 s | 35.4 s | over 55 s |
| Ours | 1.49 s | 16.0 s | 14.7 s (worst 19.0) | 16.4 s (worst 21.8) |

15 MB takes 65 s on the field link, where the bytes alone take 60. The losers are iroh's own, and one line in
`limits.rs` swaps them in. Ours ignores a loss unless a queue is building or over a tenth is being lost.

No single first window suits all three links. Office takes 213, 190 and 178 ms with 256, 512 and 1,024 kB, because
the window also sets the pace. But 500 kB on the hotel link takes 847, 952 and 968 ms, because the burst overflows
the queue. So the handshake's round trip picks the window. That table is fitted to our three links: a thin link at
80 ms pays with one burst of loss.

**It is not fair to CUBIC.** Two senders shared one receiver's emulated link, with a queue of one round trip. These are their shares of
the link from the tenth second to the fortieth, in two runs on a busy machine. The call is a steady stream at a quarter of the link's rate.
CUBIC was the library's own, swapped in for the measurement by a patch that is not kept.

| Link | Alone: ours / CUBIC | Together: ours / CUBIC | Two of CUBIC, each | A call's overflow beside ours / CUBIC |
|---|---|---|---|---|
| 20 Mbit/s, 80 ms | 64–73 / 65–73% | 61–74 / **5–10%** | 30–42% | 1.7 / 0.1–0.3% |
| Hotel, with no loss | 85–88 / 85–88% | 73–86 / **5–9%** | 38–46% | 1.4–2.0 / 0.2% |
| Hotel | 82–86 / 33–35% | 63–85 / **8–10%** | 29–42% | 0.9–1.5 / 0% |
| Field | 82–86 / 8–13% | 74–76 / 11–12% | 11–16% | 0.8 / 0% |

On a clean link ours gains nothing in a long transfer, and leaves CUBIC a quarter of its share or less. A call keeps its rate, and loses up to
2% of its packets. Where packets are lost at random, ours is 2.5 to 10 times as fast. It stays for now, since a catch-up is over in a second
and CUBIC cannot fetch a first copy over the field link in a minute. A long import or first copy does crowd out other downloads. The
likely cure is to cut as CUBIC does whenever a loss comes with a queue; that is not built.

Wrong guesses:

- *A small window for strangers is free.* At 128 KiB, office took 250 ms whatever the controller: the end of the
  upload waited a round trip for the window to open. It is now 256 KiB, with half as many strangers.
- *64 kB is the right start for the field link.* It is 2% better for a catch-up, but a two-way copy took 21.6 s and
  not 16.3. Growing faster despite the other direction's queue did not help; starting at 128 kB did.
- *The field link's tail is slow dialling.* 3% of trials took about 8.6 s, yet had dialled in 0.6. It fits the loss of
  the handshake's last packet, after which the peer discards the first flight. Not counting that as congestion
  took p99 from 8.8 to 7.8 s. The rest is unexplained, and probably QUIC's probe timer.

The first round trip is assumed to be 100 ms. The usual 333 gave a better field p99 (7.0 against 7.8 s) and a worse
median (4.3 against 4.1), and makes whoever dials a peer that is still starting wait 1 s in place of 0.3.
The handshake costs one round trip. Resumption could save it, but only until a restart, and its data can be
replayed; it was not built. [A question in the first packet](preview.md) saves half of one.

## Keeping the emulator in the path

iroh tells each peer its local addresses and moves to the fastest route. On loopback that is the direct one.
Reading its source ruled out the easy ways: the setting that limits hole punching refuses zero, an address filter
applies only to discovery, and a path selector would still let later dials use an address once learnt. So a peer that
advertises an address gives iroh no IP socket, but a "custom transport" that is a plain UDP socket (`pinned.rs`).
With that switched off, `no_shorter_route_is_found_however_long_a_connection_lives` fails, as it should.

The price is an unstable iroh feature, hence the narrow version requirement. iroh also remembers every source
address that a custom transport reports, and we have set no bound on that.

The emulator is late by 0.24 ms at the median and 0.35 ms at p99 (worst 3 ms in 1,000), and never early. With 300
endpoints in one process it carried 640 to 690 MB/s on office links, and 1,500 MB/s on unlimited ones. Each queue
holds one round trip.

## Strangers, silence and third parties

- Until admitted, a connection has one of 128 places and a window of 256 KiB: 32 MiB of unread data in all. A full
  lobby pushes out whoever holds the most places, since refusing newcomers would let one attacker lock the door.
- A crowded lobby makes newcomers prove their address. Its test then failed in 8 runs of 150, and in none without the
  proof. A trace showed the second packet going to another connection: the library's ids have 24 random bits,
  and this one is not checked for a clash. iroh does not let us change that, so a dial that meets silence starts afresh.
  The same test then passed 150 runs of 150.
- A ping after 2 quiet seconds and a limit of 5 notice a dead peer within 7. A restarted peer cannot say so sooner,
  because iroh draws a new reset key at each start.
- Even from `presets::Minimal`, iroh asks public DNS resolvers when the system cannot resolve a relay's name. A test
  that counts packets in a network namespace sees that, and sees none now that the fallback is off.
