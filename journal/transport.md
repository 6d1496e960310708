# Transport

`tideline-net` is QUIC from iroh 1.4. `tideline-netem` is the network on which it is measured.
All figures come from one shared 32-core machine, with a load average between 3 and 37.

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

## Speed

How fast a connection sends is in [congestion](congestion.md), and what a lost packet costs is in [lost packets](lost-packets.md). The handshake
takes one round trip, and [a question in its first packet](preview.md) saves half of one.

*A wrong guess:* a small window for strangers is free. At 128 KiB, 150 kB each way took 250 ms on the office link whatever the controller, since the
end of the upload waited a round trip for the window to open. It is now 256 KiB, with half as many strangers.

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
