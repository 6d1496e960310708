# An editor's floods delay agreement on his removal to ten seconds

**How it showed.** Measured in [slowest](../slowest.md), at 5.5 to 10.0 s. He is cut off at once, by the notice. In the simulator, eight colleagues on hotel lines took 11.8 s.

**Cause.** A removal cannot be applied without the floods that it keeps. On thin lines, the admin sent those to all seven others at once. On wide ones, peers who had only its notice went on
relaying floods that it excludes, as needed work, so no allowance stopped them.

**Fix.** **In part.** [Only two copies leave at a time](many_removals_clog_a_dozen_hotel_lines.md). And whoever holds a removal holds all that it keeps, so for five seconds from its notice, its subject's bulk is relayed
only as far as those partners hold it (`announced.rs`). The story's pastes, on eight cores each:

| | Before | After |
|---|---|---|
| One or two sieges at a time | 9.9 to 12.7 s, in four runs | 6.5 to 8.4 s, in four |
| The same, with the last change below | | 7.3 to 11.3 s, in fourteen, of which four missed |
| Four at a time, with that change | 16.1 to 19.8 s | 7.9 to 11.5 s |
| The fullest disk grows by | 177 to 295 MiB | 81 to 178 MiB |

The last change probably made no difference, so four runs that held do not close the bug. Keystrokes finished once before, in 5.0 s, and once with that change, in 8.4 s.
Six more runs of either kind were stopped after 110 s, beside [two fleets](overloaded_peers_miss_ten_seconds.md) on the same disk. What remains is the 40 MB that are kept, which come from one partner at a time,
and the floods that go on if five seconds are not enough. A longer wait would let a removal that never comes break the ten seconds. These were built, measured and taken out:

| Change | Outcome |
|---|---|
| Relay no flood for five seconds while its author's removal is only a notice | Worse: 7.7 s for 4.7 in the simulator, and 11.6 s for 5.6 in one run on real peers. A relay cannot tell what is kept from the rest, so it held back that too. |
| Clear at once a sender who has the operation of a notice, beside those who have not | No gain in six settings of the simulator |
| Send excluded work only behind the permission operations that exclude it | No gain in five settings of the simulator, or on real peers |

**Cost.** Waiting for the two copies adds 0.5 to 2.4 s in the simulator, where senders' lines are wide and receivers are slow. If an announced removal never comes, its subject's bulk is five seconds late, once for each load of the dossier.
On simulated hotel lines the wait is no gain: five settings took 4.6, 8.4, 6.7, 17.2 and 12.7 s with it, and 3.8, 7.6, 8.4, 15.4 and 12.4 s without. The last two have floods of four million letters.

**Test.** `sync floods::`, and `different_junk_for_every_peer_at_once…` in `large_work.rs`. The story needs eight quiet cores, and is played only by name.

**Attack.** A second engineer attacked [the two copies](many_removals_clog_a_dozen_hotel_lines.md). A partner now waits for them for three seconds in all, however many floods follow one another. The hotel takes 4.2 s in the simulator. Wide lines were not measured again.

A third took the wait for an announced removal out. `a_flood_waits_for_an_announced_removal…` and `different_junk_for_every_peer_at_once…` both failed then. `colleagues_agree_on_a_flooders_removal…` does not depend on it.
He then announced a removal that never came, while a reader [trickled](trickle_holds_up_a_thin_lines_bulk.md) to the receiver. The two waits were added, and 40,000 letters took 12.0 s on the field link. The first now counts
towards the second, and they take 6.8 s: `sync turns::the_wait_for_an_announced_removal_is_not_added_to_the_wait_behind_a_trickle`. The cost is that a receiver then has one second, and not six, to clear one relay before all send so short a bulk.
