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

## What a hub carries

Between two real peers, the hub passes 4.3 packets for each edit while they are relayed. The brief's peak, with 10,000 laptops online and every pair
relayed, is then about 40,000 packets a second. `tideline-lab bench hub` raises such a load on a hub confined to two cores until its p99 passes 100 ms.

| Packets a second, 10,000 clients | Cores busy | p99 | Lost |
|---|---|---|---|
| 10,000 | 0.44 | 16 ms | 0 |
| 20,000 | 0.62 | 17 ms | 0 |
| 30,000 | 1.00 | 654 ms | 0 |
| 40,000 | 1.36 | 1.9 s | 0 |

**That misses the brief's peak.** All 10,000 connected in 10 to 12 s, and the hub's memory peaked at 277 MB. These are single steps of 3 s, from two runs, on 32 cores with a load
average over 110. The hub never got its two cores, so the limit on a quiet machine is unknown; 34 µs a packet suggests about 58,000. The runs predate the cure for the pings described below.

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
- A relay's URL is shown whole in `status`, with any password that an admin put in it.
- Whoever has the address can overload the hub, and the only remedy is a new address.
- A plain relay's certificate is checked against the system's store as it was when first needed.
- A member who is away while every hub is replaced needs a fresh ticket.
