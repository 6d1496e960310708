# With five honest colleagues online, a paste that a thin line carries in 5 s took up to 19 s

**How it showed.** An engineer who attacked [the fix for trickles](trickle_holds_up_a_thin_lines_bulk.md) found it. Dee returned on 0.75 or 1 Mbit/s, with a queue of 200 ms, and lacked one import of 500 or 620 kB. That usually took 7 s.
In 9 runs of 31 it took 11 to 19 s, and the line carried two or three copies. It repeated in 4 of 26 more.

**Cause.** A sender's first flight overflows such a queue, and the gaps took up to a second and a half to fill. Bytes kept arriving behind them, but only those that could be read in order were reported.
So a trace showed the receiver taking the sender for silent, or measuring its speed as a kilobyte a second, and clearing a second one. Each pack then took twice as long, so the others' waits ran out too.

**Fix.** A frame's bytes are reported when they arrive, in their turn or not, and only once (`reassembly.rs`). None of 62 runs then took over 7.6 s.

**Cost.** None. Bytes behind a gap that is never filled hold the turn as a trickle already could, and they are charged for.

**Test.** `what_arrives_behind_a_lost_packet_is_reported_at_once`, which fails without the fix. The times are from real peers behind a token bucket, on a loaded machine.

**A tester's attack.** Ten returns on lines of 0.75 and 1 Mbit/s took 6.6 to 7.4 s, so it held. Six more, in which the busiest sender was cut off in mid-transfer, half of them with 3% of packets lost, took 8.0 to 13.9 s, against 7.7 to 12.2 s on an earlier build.
