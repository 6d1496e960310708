# Two hundred busy peers on a few cores miss the ten seconds (open)

**How it showed.** `stops/overloaded_peers_miss_ten_seconds`. [Scale](../../docs/SCALE.md#overload) has the eleven runs since the fixes.

**Cause.** The machine is too small: with twelve cores and the homes in memory, the same morning holds. On four, the peak and the rush each ask for more processor time than there is, and the fleet is behind until it has worked that off.

- Four cores have no idle time whenever a laptop is late. At the peak a delivery cost 0.66 ms, and the deliveries alone filled them. In the last two runs the fleet did catch up once the load fell, and the cores were then 77 and 34% idle,
  until the rush filled them again. An earlier run never caught up.
- Those two runs were profiled in the rush and after it. No function has over 4%. The dossiers' threads take 27%, of which sending takes 12, receiving 8 and loading 3. The rest is QUIC, its runtime and the kernel.
  The most that looks needless is weighing a bulk again at each poll, at 1 to 12%. Taking out all of that could not turn 48 s into 10.
- On a shared machine with no idle time, the rush took 17 and 22 s. In those 20 s the peers used 120 to 155 s of processor time, which four cores cannot give. A profile is flat: no function has 5%.
  A trace of every frame puts 17 s of that on packs, of which 3 s are on copies. Starved peers took up to 3.5 s to load a dossier, and opened about 16 streams for each, where waking takes 5.
- With two fleets on one machine, on cores of their own, both fell behind at the peak and never recovered, **even with half of twelve cores idle**. The disk is the likely cause, since every delivery is synced:
  six of thirteen sieges that ran beside them, on other cores, had not ended after 110 s, and all fourteen that ran without them took under a minute. With the homes in memory, twelve cores held.

**Fix.** None: no change to the peer was built. The fleet's gauge now counts only the cores that the fleet may use, so its report shows their idle time.
The profiles show no one cause to remove, so what is left is to make everything cheaper. The leads are to open fewer streams while timers are late, and to sync once for all the packs that are waiting.

**Test.** The story, by `make known-bug-overload`.
