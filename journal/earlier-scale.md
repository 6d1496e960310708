# Small fleets, up to the first builds of 0.4.0

[The manual](../docs/SCALE.md) has the present figures, and describes the morning that a fleet plays.

## Four cores

    tideline-lab fleet --seed 5 --people 200 --dossiers 15 --full 1 --collaborators 150 \
        --operations 200000 --rate 200 --records morning

The peers had four virtual cores and the driver four others, on loopback, so there was no delay between them and no split. The build was optimized, but without
link-time optimization, and each rate was run once. Misses are in bold.

| | [`--rate 200`](figures/scale/four-cores-200.jsonl) | Target | [`--rate 600`](figures/scale/four-cores-600.jsonl) | Target |
|---|---|---|---|---|
| Peak: an edit reaches all, p99, from when it was due | **5.0 s** | 1.5 | **18.1 s** | 5 |
| The same, from when it was saved | 4.7 s | | 17.5 s | |
| Outage, which has the peak's traffic and no adversary | 3.0 s | | 6.0 s | |
| Rush | 8.6 s | | **28.3 s** | 10 |
| The slowest catch-up: peak; rush | 5.3; **11.2 s** | 10 | **17.2; 31.4 s** | 10 |
| Processor time for a delivery, at the peak | **2.0 ms** | 0.8 | **0.69 ms** | 0.4 |
| Copies of an edit: peak; rush | **1.8; 2.1** | 1.3; 2 | **1.6; 2.0** | 1.3; 2 |
| A peer while nobody types: of a core; packets a second | **0.5%**; 9 | 0.2% | **0.7%**; 12 | 0.2% |
| Dossiers with one digest at the end | all | all | all | all |

**The cores are full at the peak**, so the cost of a delivery is just the four cores divided by the deliveries. At the higher rate the ten seconds are missed.

### Overload

With `--rate 600`, 200 peers and their driver ask for more than four cores can give. The peers then [lengthen their waits](../docs/PROTOCOL.md#staying-in-step), and every dossier ends with one digest.
This is one run with two hubs and `--pace 0.5 --waking-s 30`, built without link-time optimisation, on a machine whose other cores were busy.

| | Seconds |
|---|---|
| A removal is applied by all, at worst | **18** |
| An edit reaches all at the peak, p99 | **25** |
| A laptop catches up in the rush, at worst | **23** |
| The last change after the typing stops | 9 |

The journal has [the details](bugs/overloaded_peers_miss_ten_seconds.md), and [what a laptop does when it alone is starved](late-threads.md).

## Three hundred at once

`scripts/full/everyone.jsonl` brings 300 real peers online together, 80 ms apart. With two million operations it needs more than 32 GB, so these are with 100,000, on eight cores where the target is for sixteen.

The target is 10 s, and 50 kB for each peer. **A duel has not spread in 30 s**, in three runs of three. Even with the emulated network at a higher priority than the peers, which is
[an easier test](earlier-builds.md#before-and-after-the-tree), a different fork shown to each took **23 to 29 s**, and 1,500 revocations and re-grants had **not spread in 30 s**.
At the target's own size, with two million operations on 16 cores and no such priority, one run of `95f388b` spread the duel in 5.5 s, at **243 kB** for each peer. It was stopped before the other two cases.
[The journal](spreading.md#three-hundred-at-once) says what is known of the causes.

## A soak

`--morning-s 3600` has laptops come and go for an hour, and the report plots those that stay open. It has been run once, with the 200 above at `--rate 40` on eight cores, on a build
from just after the tree came. Every promise held. On average, [threads](figures/scale/soak/threads.svg) stayed at 6 and [sockets](figures/scale/soak/sockets.svg) at 10.
From the tenth minute to the sixtieth, while the dossiers grew, [memory](figures/scale/soak/memory.svg) rose from 51 to 53 MB and [disk](figures/scale/soak/disk.svg) from 4.9 to 6.7 MB. **That does not rule out a slow leak.**

An edit reached everyone within 0.24 s at p99. In a run of eight minutes it was **1.7 s**, probably from the tree mending, since a laptop was then killed every two seconds.

## How the machines colour the figures

- They were virtual, on hosts whose speeds differ by up to a factor of two, and each run was made once.
- Their network is a tunnel that runs on their own cores, and took 12% of the busy time. It lost almost nothing, and
  carried no other traffic. Real Wi-Fi is worse, and there were no home routers or relays.
- Syncing a file took under a millisecond. A laptop takes several, at every hop.
- Delays are read across two clocks, whose gap was up to 26 ms at full size, and 40 ms in one smaller run.
- Up to 400 peers shared eight cores, so a burst, a restart or the rush hits them all at once. A laptop has its own.
- Frozen peers stand in for withholders in the timed phase. They do not lie, as the adversaries and
  [the model](spreading.md) do. Edits count as late to them, which is the spike in that phase.
- Laptops start with correct addresses for all their colleagues, and a morning lasts four minutes. Nothing here shows a
  slow leak, or addresses that have gone stale over days.

## At a million peers

None of this was measured. More people in more dossiers of the same sizes should change nothing for a peer, as above.
What would break, likeliest first:

1. **Hubs.** Each dossier lists its own, and [one has carried 10,000 clients](earlier-performance.md#one-hub). A million laptops behind routers need many,
   and nothing spreads dossiers among them.
2. **A dossier of thousands.** If dossiers grow with the cooperative, so does every exchange of tips, which names each
   author, and a peer makes one whenever it changes a partner. The work for each message also grows with the authors.
3. **A busier dossier.** At 176 edits a second among 210, the p99 is already 0.87 s with time to spare, and every member
   must check and store every edit.
4. **Someone in hundreds of dossiers**, such as one always-on reader for everything: about a dozen connections for each,
   and 50 to 80 MB for each full one that is open.
5. **History**, which never shrinks: about 11 bytes of disk for each operation, on every member.
