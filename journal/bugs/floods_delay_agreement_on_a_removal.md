# An editor's floods delay agreement on his removal to ten seconds

**How it showed.** Measured in [slowest](../slowest.md), at 5.5 to 10.0 s. He is cut off at once, by the notice. In the simulator, eight colleagues on hotel lines took 11.8 s.

**Cause.** A removal cannot be applied without the floods that it keeps. On thin lines, the admin sent those to all seven others at once. On wide ones the processors are the limit, and peers also go on taking floods that it will exclude.

**Fix.** **In part.** [Only two copies leave at a time](many_removals_clog_a_dozen_hotel_lines.md), which brings the hotel to 4.7 s. That does nothing for wide lines. Two more changes were built, measured and taken out:

| Change | Outcome |
|---|---|
| Relay no flood for five seconds while its author's removal is only a notice | Worse: 7.7 s for 4.7 in the simulator, and 11.6 s for 5.6 in one run on real peers. A relay cannot tell what is kept from the rest, so it held back that too. |
| Clear at once a sender who has the operation of a notice, beside those who have not | No gain in six settings of the simulator |

**Cost.** Where senders' lines are wide and receivers are slow, waiting for the two copies adds 0.5 to 2.4 s in the simulator.

**Test.** `sync floods::`, for thin lines. The story of this name needs eight quiet cores, and is played only by name. Its flood of pastes was timed on eight cores, beside the crowd's story on the
other 24: 9.9 to 16.1 s without the limit of two, and 8.6 to 13.6 s with it, in five runs of each. A sixth of each, and every flood of keystrokes, had not ended when it was stopped after 55 s, set-up included.
So the bug stands, and the limit made it no worse. `overloaded_peers_miss_ten_seconds`, for the overload in [scale](../../docs/SCALE.md#four-cores), is played only by name too.

**Attack.** A second engineer attacked [the two copies](many_removals_clog_a_dozen_hotel_lines.md). A partner now waits for them for three seconds in all, however many floods follow one another. The hotel takes 4.2 s in the simulator. Wide lines were not measured again.
