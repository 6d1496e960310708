# Two hundred busy peers on a few cores miss the ten seconds (open)

**How it showed.** `stops/overloaded_peers_miss_ten_seconds`. On four cores, or one slow disk, most of eleven runs never recovered.

**Cause.** The machine is too small: with twelve cores and the homes in memory, the same morning holds. On four, the peak and the rush each ask for more processor time than there is, and the fleet is behind until it has worked that off.

- Four cores have no idle time whenever a laptop is late. At the peak a delivery cost 0.66 ms, and the deliveries alone filled them. In the last two runs the fleet did catch up once the load fell, and the cores were then 77 and 34% idle,
  until the rush filled them again. An earlier run never caught up.
- Those two runs were profiled in the rush and after it. No function has over 4%. The dossiers' threads take 27%, of which sending takes 12, receiving 8 and loading 3. The rest is QUIC, its runtime and the kernel.
  The most that looks needless is weighing a bulk again at each poll, at 1 to 12%. Taking out all of that could not turn 48 s into 10.
- On a shared machine with no idle time, the rush took 17 and 22 s. In those 20 s the peers used 120 to 155 s of processor time, which four cores cannot give. A profile is flat: no function has 5%.
  A trace of every frame puts 17 s of that on packs, of which 3 s are on copies. Starved peers took up to 3.5 s to load a dossier, and opened about 16 streams for each, where waking takes 5.
- With two fleets on one machine, on cores of their own, both fell behind at the peak and never recovered, **even with half of twelve cores idle**. The disk is the likely cause, since every delivery is synced:
  six of thirteen sieges that ran beside them, on other cores, had not ended after 110 s, and all fourteen that ran without them took under a minute. With the homes in memory, twelve cores held.

That explains being late, but not staying late. Counters showed that **lateness made work**. A partner who had missed one deadline was never again taken for a parent, so within 30 s of the peak 99% of sessions were outside the tree.
Each of those was offered every edit, the backstop pulled it from all of them, and digests that differed while it was on its way began whole catch-ups.

**Fix.** The collapse is cured, and the ten seconds are not. One measure, the slack (`tideline-node/src/strain.rs`), lengthens every wait that ends in more work, and a slow partner is passed over as a parent only for 30 s.

| Seconds, at worst | Before | Three trials, and the fix as kept |
|---|---|---|
| A save | 233 | 10; 13; 29; 84 |
| A removal is applied by all | 225 | 9; **23**; **46**; **91** |
| An edit reaches all at the peak, p99 | 236 | **20**; **28**; **55**; **87** |
| A laptop catches up in the rush | never | **27**; **46**; **39**; **18** |
| The last change after the typing stops | never | 9; **18**; **13**; **18** |
| Dossiers of 16 that differ at the end | 16 | 0 |

The trials differed in how soon a late timer gives slack, and how slowly partners are added. The second has the values that were kept. All five runs were built without link-time optimisation, and the last three shared the host with CI or the simulator, which probably mattered more than those values.
In the second and third trials, a few edits took two minutes. We think that their author was switched off before she had passed them on, but did not trace that.

| Tried | Outcome |
|---|---|
| Slack from late timers alone | The collapse remained: removals took 182 s, and 14 dossiers differed. Timers were 9 ms late while the dossiers' threads were 700 ms behind, since the system favours a thread that has slept. |
| Also from how long jobs wait while their thread is not running | It recovered, with removals in 17 s. This is most of the gain. |
| Digests put off by each side's own slack | 180 needless catch-ups a second once it was quiet, as one side took the other's old digest for a difference. A digest is now answered without slack, which left 5. |
| A missed deadline never unfits a parent | A member on a thin line was sent an import twice. So it still does, unless there is slack. |

**Cost.** Among peers that all have slack, a tree that withholders have broken is mended more slowly, and an edit can take over ten seconds. A removal does not wait for the tree. An overloaded peer has fewer partners for a while, and heals a split later.
A member who floods a crowd's disks with small packs could cause slack. With five connections or fewer there is none.

**Still open.** The four cores are full even in the morning, and the profile is flat. In the last run the worst delays match the worst saves, so a busy typist's own queue is probably what holds up her removals. What is left is speed work: cheaper connections, and one disk sync for all the saves and packs that wait. A slow disk was not measured again.

**Test.** The story, by `make known-bug-overload`; `spreading::partners_who_were_all_late_once_still_make_a_tree`; and the two tests there of withholders `among_overloaded_peers`.
