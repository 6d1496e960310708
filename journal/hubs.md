# Hubs

## The problem

Every test had let each peer dial every other. Between network namespaces with real address translation, two laptops at two homes
never connected. With a relay given by hand they connected only if both named the same one, and then slowly: 93 s to find the one
member of 300 who was online, 65 s after four minutes offline, and 20 to 28 s after the relay came back.

## Whose client?

iroh has a relay server and a client for it. The plan was to use both, with `insert_relay` for each hub. Reading the client (1.4.1)
before writing any code showed that it could not meet the targets. None of these was measured; all are constants or branches in its source.

| iroh's client | What it would have cost |
|---|---|
| Stays connected to one *home* relay, and drops others after 60 s | Someone with dossiers at two hubs is reachable for one |
| Chooses that relay after a report that waits 3 s for UDP | A hotel that passes only HTTPS misses two seconds before it starts |
| Backs off to 16 s, and a change of network does not cut that short | The 20 to 28 s that were seen |
| Stops sending to all relays while the queue of one is full | A dead hub stalls the live one |

So a peer opens the relay's WebSocket itself, one for each hub, and gives iroh the lot as one custom transport. That is about 700 lines.
iroh still does QUIC and punches the holes. Its list of relays is kept, with no relay transport behind it, only so that it asks hubs for our public address.

An address of that transport is a hub and a key. The other way was a key alone, with a table of the hub at which each was last heard. A connection
would then outlive its hub, but a hostile hub could attract every route by claiming to hear everyone. Now only a handshake picks a hub.
When the hub in use is killed, an edit gets through the other in 0.2 to 0.3 s, and when it is frozen in 3.2 s (five runs, loopback, a busy machine).

## Whom to dial

| Way | For 300 members |
|---|---|
| Dial 32 at a time, for 8 s each, as before | Up to 93 s |
| Dial all through the hub at once | 360 kB for each repeat, from every lonely laptop for ever |
| Ask the hub who is there | A protocol of our own, which no plain relay speaks |
| **Send each member one byte through the relay, and dial those who answer** | About 12 kB and one round trip |

The roll call also tells those who are present that the caller has come, so nobody needs to poll. Without a hub there is nothing cheaper than a dial, since
QUIC's first packet is 1,200 bytes. A peer therefore remembers who answered last, and if those fail it sweeps the roster with one-second dials. The
first design sent the whole sweep after 200 ms. That would have fired on every laptop with a hub, whose link takes four round trips, and in every crowded
start. So it waits for the hub, and its batches grow from 16.

## Strangers

The hub's address holds its key, so it needs no authority, and a password. iroh's access control sees a password only after TLS and a signature check,
and never sees the caller's address, so the hub accepts connections itself. A token bucket for each address was the obvious defence, and was dropped:
a stranger in the same café would have emptied the members' bucket. Instead the first TLS message carries a knock, and the lobby pushes out those without one.
Address discovery has no room for a password, and answers only hosts that have a client.

## Someone who has the address

A removed member keeps the hub's address, and keys cost him nothing. iroh's relay server, which the hub first embedded whole, limits only the bytes of
each connection. Reading it showed three ways to starve others: thousands of connections that each send the smallest packets; taking every place; and keeping
one laptop's queue full, which drops its colleagues' packets and, after two seconds, its connection.

| Way | Why not, or why |
|---|---|
| Admit only members' keys | The hub knows of no dossier, and a newcomer is nobody's member yet |
| A token bucket for each host | Any rate that spares the hub also throttles a newsroom behind one router, on a hub that is idle |
| Wrap each stream and keep iroh's server | It can pace senders, but the single queue of each receiver is private to it |
| **Keep iroh's handshake and frames, and pass packets on ourselves** | About 650 lines. Nothing is limited while there is enough of it. |

Each read of a socket takes a turn, and a host may read 4 kB in each round of the scheduler. At first it had 16 reads of any size, but a flooder's read holds a hundred
packets and a laptop's one, so the clients of `bench hub --flooders 100`, which share a host, waited 160 ms at the median. Now they wait 5.
The turn is at the socket and not at the frame, so that it also pays for
handshakes and for junk that never becomes a frame. Each receiver has a self-clocked fair queue, and the kernel is allowed only 16 kB beyond it, or the
flood would simply wait there. A full hub evicts from the host that has most.
On the same machine iroh's server gave no result within 40 s under those 100 flooders, and ours carried its full load with a p99 of 4 ms.

A laptop had the same weakness: its lobby counted all who came through a hub as one source, so fresh keys pushed out a colleague's handshake. It now tells them apart.

## What a hub carries

Between two real peers, the hub passes 4.3 packets for each edit while they are relayed. The brief's peak, with 10,000 laptops online and every pair
relayed, is then about 40,000 packets a second. `tideline-lab bench hub` raises such a load on a hub confined to two cores until its p99 passes 100 ms.

It carries that peak on about 1.4 cores, and not much more: [Performance](earlier-performance.md#one-hub) has the figures. Passing packets on ourselves changed
the cost of one by less than the noise.

The benchmark's first version lost 4% of its packets at the lowest
load, probably because its clients answered no pings until all had connected.

## Idle traffic

The surprise was the idle traffic. A relayed connection costs the hub 2.1 packets a second, and a direct one still cost 1.1, since QUIC keeps its spare path
through the hub alive. At 50 connections for each of 10,000 laptops that was 275,000 a second, seven times the edits.

| Way to stop it | |
|---|---|
| Close the path | iroh does not let us, and keeps every path of a custom transport open |
| Ping less often | iroh ignores any period above five seconds |
| Dial again, directly, once a hole is punched | It would end every stream just after a catch-up |
| **Drop what the dialler sends on that path, until QUIC gives it up** | The connection is not disturbed |

A connection that is direct after eight seconds is muted at its hubs for fifteen. Eight more were not always enough, probably because the peer
counts the silence from its own next ping. Muting is by peer, since our transport cannot tell connections
apart, so any handshake with that peer ends it. The spare path bought little: when the direct one died, it took over no sooner than a new dial does.

## What a second reader found

These were tried through the command line, between namespaces with address translation.

| Tried | Result |
|---|---|
| A hub behind its own router, with `--advertise` and one forwarded port, which is not the one it listens on | Works, with a direct path |
| UDP stops passing in mid-session | Edits pass again within 6 s |
| A hub moves to another address | A running peer kept visiting the mailbox by the old route, so an edit could wait a minute to be left. Mended. |
| A hub comes back with an empty disk | It is another hub. `--remove IP:PORT` dropped the new one with the old, and `status` never mentioned a fresh ticket. Both are mended. |
| A hub is listed when the members are already apart | They need a fresh ticket, which `status` now says |
| Multicast, link-local, truncated and unreachable addresses beside a good one | Refused, or shown as unreachable. Edits still pass. |
| A stranger holds 3,000 connections and sends junk over UDP | A member who restarts has an edit through in 0.1 s, three times of three |
| A capture of a join and some edits at the laptop's router | Holds no key, dossier id, password or text. It does show that the program is Tideline, and the hub's knock. |

## What remains

- A connection that stays relayed still costs its hub 2.1 packets a second while idle.
- Whoever has the address gets a share for each host that he commands, and can slow those behind his own router. Nothing shares out the hub's own line,
  and [he can fill its memory](hostile-reviews.md#hubs-and-getting-online).
- A plain relay's certificate is checked against the system's store as it was when first needed.
- A member who is away while every hub is replaced needs a fresh ticket.
