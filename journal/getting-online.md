# Getting online

A catch-up took 0.2 s, and two laptops at two homes could not connect at all. Every test had let each peer dial every other, so none
could show that. This page is about the network that can, and what it found. [Performance](earlier-performance.md#getting-online) has
the final figures.

## The test network

| Option | Why not, or why |
|---|---|
| Teaching our loopback forwarder to translate addresses | It would test our idea of a router. It cannot take an interface away, or carry TCP. |
| Named namespaces from `ip netns` | They outlive a killed test, and two runs at once must agree on names |
| A bridge as the internet, with `netem` | Many kernels lack `netem`, ours among them |
| **Namespaces without names, nftables in each router, and threads as the internet** | The kernel frees all of it when the process dies. A packet for an address that was not handed out has nowhere to go. |

A hub is as far from each home as another home is, so a relayed round trip is 160 ms. Putting it in the middle would have halved
every figure that depends on it.

The clock starts just before the laptop is given its address, and nobody tells it whom to dial. It knows a dead address for each member
who is offline, as a real address book does. The clock stops when it and one colleague hold both sides. Then everybody's digest is checked.
A trial fails if the laptop's work got out before the clock started.

## Where the time goes

| | At first, ms | Now |
|---|---|---|
| Noticing the new network | 250 | 10 |
| TCP, TLS and WebSocket to the hub | 280 | the same |
| The roll call | 160 | the same |
| The QUIC handshake, through the hub | 160 | the same |
| The catch-up, which has not left the hub yet | about 400 | the rest, about 250 |

The library that watches the network waits for a quarter of a second of calm. A second one, which reports addresses at once, now rings first, and the old one
still reports routes. What is left is three round trips to the hub and three or four through it. Dialling the last partner without waiting for the roll call
would save one, but only when that partner is still online, which does nothing for the worst case. We did not build it.

The direct path comes too late to help a catch-up, so a hotel is no slower than a home. All but the first line grow with the round trip.

## What it found

Hubs met the target at once when the laptop could see that its network had changed. The misses were all where it could not.
These runs had a history of 50,000, on a busy machine.

| Case | Before | Cause | Remedy | After |
|---|---|---|---|---|
| One of two hubs dies, 16 trials | 4.2 s, and **16.6 s** at worst | A spare path through the other hub kept the connection alive, while the data went down the dead one until iroh gave that up after 15 s | Close a connection whose path *in use* is lost. Give any path up after 7 s, and a hub after 2.5. | 3.3 s, 3.8 at worst |
| The line or the hub comes back, 15 trials each | 2.0 and 2.1 s at worst | The kernel repeats an unanswered SYN only after a second | Try each address twice in one attempt, so one goes every half second | 1.7 (of 8) and 1.8 s |
| Waking with the same address, at a hotel | **3.3 s** at worst, of 8 | Nothing had changed, and the ping waited behind TCP's backoff | A gap of 5 s on the wall clock counts as a change of network | 1.0 s, of 10 |

The library's own check for sleep uses the monotonic clock, which stands still under a closed lid.

Reading the code found one more. Any new interface closed every connection, so a container starting, or IPv6 arriving a second after
IPv4, would have cost a catch-up its first second twice. Now only losing an address or changing the way out does that.

**Overlapping whole attempts** to reach a hub was the obvious remedy for the second row. We did not build it: on a slow line two would
both arrive, and the hub would believe the one that we had dropped. Repeating only the TCP handshake has no such race.

**A wrong turn.** To spare slow lines, we first gave a hub twice as long to answer a ping as connecting to it had taken. But connecting
includes waiting for the line to come back, so one outage slowed the recovery from the next. A first ping now measures the round trip.

**A wrong guess.** Early runs showed catch-ups of 2.3 s after very short absences, and we blamed the colleague's stale connection.
With logging on, 40 more trials took at most 1.3 s. We never found the cause, and suspect the machine.

## What mailboxes did to it

Within minutes of their arrival the benchmark showed two things that no test had. Every catch-up on a new network took 0.8 s longer, because
streams wait for a visit to the mailbox, and the task that restarts visits had a `select!` arm that any other news disabled. That is mended.

The other showed only at full size, where the median rose to 3.6 s. **We guessed wrongly** that the laptop's streams were waiting while it collected
parcels that it already held. A profile showed the dossier's thread walking the whole history, at a few tenths of a second a time, to choose what to post:

| Walk | Share of all processor time, in the first trials | Remedy |
|---|---|---|
| The readable past of each of the last eight people removed, at every visit | 28%, and 61% a few trials later | Only admins do it, and only after the random wait, not on coming online |
| The past of all that the hub lacked, for each megabyte posted, and just to decide to post none | 33% | Decide from the essentials alone, and walk one stretch at a time |

| A home's Wi-Fi, 14 trials at a load of about 100 | Median | Worst |
|---|---|---|
| With both walks | 3.5 s | 8.0 s |
| With the second | 1.32 s | 3.8 s |
| With neither | 1.23 s | 1.9 s |

So streams still wait for the whole collection. It runs beside the roll call and the handshake, and is work that the catch-up would do anyway.
The benchmark's laptops are editors, so the admin's case is reasoned and not measured.

## The p99, on a quiet machine

| Case | Before | Cause | Remedy |
|---|---|---|---|
| The lid, in about one trial of three on some networks | 2.05 s | Two tasks heard of the new network in either order. If the visit to the mailbox began first, it did not count as made there, and streams waited out their 1.5 s. | Visits restart only after the network is noted |
| A sleep of 2 to 3 s, while relayed | 2.6 to 3.0 s | It was too short to count as a change of network, and the ping's 2 s began only on waking | A gap of 1 s pings each hub, which has two round trips and 150 ms to answer |

Counting such a gap as a change of network would have been simpler, and would close every connection whenever the machine stalls for a second.

## 270 online

No trial finished within 30 s, and we had suspected the machine. A quiet one of eight cores did the same, with every core busy before the trial began.

| Found | By | Remedy |
|---|---|---|
| A dial that took 400 ms was joined by another. A relayed handshake on a busy machine takes longer, so slow peers dialled more and grew slower. | A profile full of handshakes | Wait for a member who has answered the roll call |
| Every handshake used P-384, a seventh of all processor time | The same profile | Offer only X25519 |
| Gossip that overtook a busy peer's hello closed the stream as a violation, 27 times in a minute | The peers' logs | Deal with gossip first |
| The hub and the backbone each got the share of one process among 270. Pings went unanswered, and 270 clients made 1,750 connections. | The hub's TCP counters | The benchmark lowers the colleagues' priority, and lets them settle |

**The first two remedies alone did not help**: the trial still timed out. One finished, in 1.3 s, once the hub had the processor that a real one would have, and the colleagues 30 s to take their side of the work.
With 15 s, and every remedy, three took 3.2, 1.0 and 1.2 s, at a load of about 300.
Later runs were worse: 4.6, 5.6, 1.6, 3.0, 0.8 and 1.8 s at the default settings, and one of six took **18.9 s** with 20 s of rest, while no core was idle.
So the last row was the machine's fault, and the others ours. A hub that is really that slow would still make its clients reconnect.

**But the machine is not the whole cause.** On 32 cores, which were mostly 66 to 80% idle after the start, one trial took 6.0 s, and the first form of the benchmark timed out at 30 s.
Four more runs were stopped after about two minutes with no result, so we do not know where they had got to. One saturated process has not been ruled out.

**A wrong turn.** We first only moved X25519 to the head of the list. The server picks the strongest group that is offered at all, so it asked every caller to begin again.
That cost a round trip to the hub and one through it, which exactly hid the 250 ms that we had just gained. The restart, which should not have changed, gave it away.

## A line that drops for a few seconds

A direct connection survived the drop, and was then slower than a new one would have been. There were two causes.

QUIC doubles its wait after each unanswered probe. Our library says that it caps that wait at a second, and we had believed it, but it caps only the growth: at 80 ms a probe goes
1.8 s into the silence and the next at 3.7. Then the first acknowledgement shows "persistent congestion", and the window falls to two packets.

| A drop of 2 to 3 s, 24 trials each | Median | Worst |
|---|---|---|
| As it was | 1.81 s | 3.13 s |
| With an empty datagram every 250 ms, while a connection sends and hears nothing | 1.38 s | 1.91 s |
| **With that, and no collapse of the window** | 0.55 s | 0.76 s |

The losses still shrink the window as any do, and a new connection would have begun with a full one. iroh offers no ping, hence the datagram. A short keep-alive would have
cost every idle connection. Closing a connection when a hub says that its peer has come back would let a hub cut direct connections at will.

A drop of six to eight seconds then showed a third cause. The direct path was given up, the connection fell back on a hub that was just as dead, and what it sent there was not repeated
for seconds after a direct path had returned. Of 72 trials, 7 took 4 to 5 s. Such a connection now ends, and of 72 beside them the worst took 1.35 s. At a load of over 60 on 32 cores, some still took 3.

## What remains

- **With no hub, a member who has never answered before and comes online later** is found only by a sweep of the roster. At first there was one
  sweep on each network, and one laptop in 29, and later one in 99, had not found the only dialable member after two minutes. Sweeps now repeat, but
  only twice a minute. The benchmark starts the dialable first, as they would be when the others joined, so it does not time this.
- **A router that draws ports at random** never gets a direct path to a home. Guessing ports would take hundreds of packets a try.
- **Port mapping** is tested only against our own small NAT-PMP responder. PCP and UPnP come from the same library, untried.
