# One link to a hub

**The problem.** A laptop that returned through a hub paid a second handshake, and then a round trip or two for each dossier, one after another. At the hub, every request took turns at one lock, and
every arrival called every colleague. With 40,000 peers that collapsed: within ten seconds of 400 starts a second, a hub relayed 60,000 packets a second for 4,500 clients, and answered at most two requests.

All figures here are single runs, on five cores of a machine with a load of 100 to 200, so times are too long by an unknown amount. Bytes and counts are sound. Few changes were timed alone.

## What was built

| Change | Why | By itself |
|---|---|---|
| Readers on every core, a thread for alarms, posts synced in groups, chores in parts | One lock was held through each sync and each hourly check | Not timed. The store is now 15% of a hub's processor in a rush. |
| Requests on the link, in lanes, with the first sent behind the HTTP request | Three round trips to the first answer, for all dossiers | The first answer comes at 0.46 s on a line of 150 ms |
| Word: the urgent parcels alone, asked before any dossier loads | A gate waited for every label of the backlog | 24 mailboxes have answered by 1.0 s, in 88 kB. One gate used to open at 4.1 s. |
| The roll is one request | An arrival woke all its colleagues, and the absent were called each minute | 8 bytes for each colleague, from 41. At most 32 are woken. |
| Leases on long replies | A rush would fill the budget, and evict those who would then ask again | Only argued: no run filled the line |
| Handshakes wait for turns | See below | |
| The first visit defers to a colleague | Both sent the same backlog | Not timed alone |

## A crowd

`bench hub-mail --seed 1 --laptops 8000 --cores 2 --rush-s 12`, where the hub got about one core, and so had twice the load that it could serve:

| The lobby | Callers turned away in the rush | Until they had heard of removals: median, p99 | The hub's time for each |
|---|---|---|---|
| 4,096 places, each kept for a second | 65,894 | 11.3, 39 s | 6.0 ms |
| Handshakes wait for a turn, and are then finished | 22,541 | 2.6, 20 s | 3.6 ms |

The wrong guess was that a second's tenure would do. In overload a handshake took 2.4 s, so most were pushed out after their signatures had been paid for. Pausing the listener was also a way to lock everyone out.
The second run also closes half of the connections for address discovery, as real peers do.

When all 8,000 came back to a restarted hub, the p99 was 30 s either way, which is their 3.7 ms each on one core. Many are still turned away then. They seem to be those who fill the 512 places for callers who have yet to send anything, since one starved process plays them all.

Afterwards the same hub answered 3,076 requests a second in 0.63 cores, at a p99 of 13 ms. It held 83 kB for each laptop. Profiled in a rush, 37% is the kernel, and no function has 4%.
The 60 packets that each laptop relays are an estimate: **this load has not been compared with real peers'**, and 20,000 were not run.

## A return

`bench whole-laptop --seed 1`, two or three trials, with the other changes of the time:

| | On screen, s | All, s | MB |
|---|---|---|---|
| Before, on a quiet machine | 6.8–7.9 | 7.3–8.1 | 4.0 |
| The link and word, in a benchmark that now has her own work to send | 3.1–4.7 | 5.4–6.7 | 5.3–6.7 |
| With deferring, snapshots on disk, shorter tips and removals apart from their past | 3.1, 4.2 | 3.1, 4.2 | 2.6, 3.8 |
| The same with nobody online | 2.5, 3.6 | 4.2, 4.6 | 3.4, 3.9 |

**What stands in the way** is no longer round trips. Word has come by 1.0 s, but was enforced by 2.9 to 4.0, since the laptop was computing for 1.5 to 2.2 s before its screen was right, and waited 0.9 to 1.1 s for its line.
Pages and fetches are 2.1 to 3.1 MB. In one trial twelve mailboxes were read in full for their gates, 491 kB, though only six had news in their word. Why is not known.

## What lost

- **Racing a dial against the link.** It hears alarms two round trips sooner, but doubles a hub's handshakes. A laptop on a local network now waits three round trips to its hub, where it waited one. A long page also starts at TCP's window.
- **A sample of who is present.** Withholders would call everyone, and so be half of what a laptop knew. The hub's answer is whole, and the members' own lists decide who may have it.
- **Padding the hub's first flight**, to open TCP's window a round trip sooner, would cost every start 12 kB. It was not built.
