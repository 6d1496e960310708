# The fleet: what broke on the way to 40,000

[SCALE.md](../docs/SCALE.md) has the workload and the results. This is how the rig was decided, and what went wrong.

## A rig with no conductor

Every peer is a real `tideline up`, driven through its API as an editor would drive it. Many peers in one process would
have been cheaper, and would have shared the sockets, threads and allocator whose cost was the question.

The machines never talk about the test. Each works out the whole morning from the seed, which buys two things:

- **A slow fleet cannot slow its own load.** An edit is timed from when it was due, not from when a busy peer got round
  to it. A driver that waits for each answer would have reported a collapse as a mild slowdown.
- **A receiver knows what it is owed.** Each edit inserts a character that numbers it. What has not come when a laptop
  closes counts as that late, and a replica that reports nothing fails the run.

The price is that delays are read across two clocks. So the machines also call each other with bare datagrams, which
gives the network's own round trips, the gap between the clocks, and the moment at which a split really healed.

## The first collapse: the cost of an edit

1,600 peers on ten machines kept every promise, and fell ever further behind at the peak. A delivered edit took about
6 ms of processor time, and came three to six times. The records of that run were not kept, so those figures cannot be
checked. Pacing the announcements was the cure.

The natural suspects are signatures and the disk, and they are innocent. This is a whole machine at the peak, after
pacing, by `perf`, in percent of its busy time:

| | A mixed fleet | One dossier, 176 edits a second |
|---|---|---|
| The kernel, for the peers: sockets, wake-ups, syncs | 24 | 22 |
| The test network's tunnel, and the kernel's workers | 21 | 23 |
| QUIC, TLS and Tokio | 21 | 13 |
| Tideline's own code, with its maps and vectors | 16 | 20 |
| The C library: allocating, copying, comparing | 8 | 7 |
| Signatures | 1.5 | 4 |
| SQLite | 0.5 | 0.5 |

An edit costs what its **announcements** cost: a packet to each partner, its acknowledgement, and the threads that wake
for both. Pacing caps that in a busy dossier, where a delivery now takes 0.8 ms, everything on the machine included. It
does nothing for the long tail of dossiers with an edit or two a second, so a mixed fleet still pays about 7 ms. We had
hoped for more. What changed is the shape: five times the peak now makes for delay, and it drains when the load stops.

Two further savings were thought through and left. Holding back an announcement that is only a receipt would save
perhaps a tenth, and make authors push what their partners already have. Delaying QUIC's acknowledgements by more than
a pacing period would save more, and slow every recovery from a loss by as much.

## One peer in 140

A revocation missed one peer for four seconds, because all its partners were withholding. We had reckoned the odds for a
peer and not for a dossier. [Large dossiers now have more partners](spreading.md#how-many-partners).

## The cure's side effect

With six partners, copies at the peak went from 1.46 to 1.86, and to 1.99 in the next run. Counting apart the laptops
that had been open all morning gave 1.33 for them, so it was the ones that return. The first guess was to blame those who
dial them, which would have needed a change to the protocol. A simpler cause came first.

A returning laptop asks one partner for everything, and left the others alone only until it had heard that one's tips.
But in a busy dossier every partner has a tip that the first lacks, and pulling that one edit brings its whole past: the
20,000 that were already on their way. It now waits for the catch-up to end, or to run out of patience. The next run, of
7,800, had 1.49. The test that should have caught this had partners who all held the same.

It is not wholly cured. A partner that *dials* the returning laptop is still asked for everything, since it may be
someone's `tideline sync`, which must not return before its work is stored. And on a machine with no time to spare,
patience runs out and another partner is asked. When 30% return at once, each is sent what it missed about five times.

## The slowest machine is the result

"Reaches all" is the worst of 210 arrivals, so it measures the busiest machine. At the peak of the fleet of 7,800, 286
of 925,000 arrivals took over a second. All were in bursts, and 284 were on three machines of the hundred, which were
then over 90% busy. That was enough to put the p99 at 1.10 s. A real laptop does not share its cores with 77 others, but
the target is reported as missed all the same.

## The second collapse: 40,000 on too few cores

The full size was planned for 256 machines of eight cores, the same share for each peer as in the smaller runs. They
could not be had, and nor could 160. We got 100. The choice was between a smaller fleet that would have flattered us and
the whole one at 50 peers to a core, which by the smaller runs needed more processor time at the peak than there was.
We ran the whole, once, with longer to start and without the steps beyond the peak.

It went as that sum said. The median machine was 92% busy at the peak, and an edit took 27 s at p99 to reach everyone.
What it did show is what no smaller run could: a peer's cost is the same as among 400, and overload is only delay. No
peer died, nothing was lost, and 3,001 dossiers each ended with one digest.

One thing in it is not explained. Delay was not shared evenly: the median arrival took 2 s, while some peers got edits
from the start of the peak only at its end. Peers in step also received 2.25 copies, where they had had 1.3. That looks
like pulls running out of patience and being repeated, which adds work just when there is no time for it. If so, a
patience that grows with the delays that a peer has seen was the next thing to try, and [it has been](spreading.md).

The driver had a share in it too. It posted one person's edits one after another, and the busiest person types 41 a second, so a slow save made all the later ones late.
Each now has a thread of its own, and delay is reported from the save as well.
