# Reconciliation: author tips

## The problem

Two peers hold 2 million operations each and differ in 20,000, which travel in under 100 kB. Finding out which must
take few round trips (80 to 600 ms each), and should not cost more bytes than the operations do. It must stay correct,
and bounded, when an author forks.

## The idea

The general methods treat the operations as a set. Ours are not just a set: each author's form a log, and the tip of an
unforked log names exactly what a peer has of it. So each side sends its tips, as a number and a hash.

- A tip that the responder does not know, and that is further along than its own, is presumed to mean "ahead". That
  saves half a round trip, and a wrong presumption shows itself as a missing ancestor.
- Otherwise there is a fork. Probes back along the branch, each a quarter further than the last, find it in one round
  trip, and at most a quarter more than the difference is sent in vain.
- A dialler that remembers what it last shared sends its newer work right behind its tips.

## What was tried

`alternatives/reconciliation` has four other methods. They work on the real ids and links, and each must end with both
sides holding everything and nothing sent twice. The tips are not a model: they are two real replicas, so their figures
also include greetings, receipts and digests. The others get their best terms: 20-byte ids like ours, no framing,
indexes made in advance, additive fingerprints, and a rateless stream that stops the moment it can be decoded.

`make compare-reconciliation`: 2 million keystrokes, 300 authors, 20,000 different, **the worst of three** fresh seeds.
Each cell is one-way trips until both hold everything (two make a round trip), bytes other than operations, and both
sides' processor time. "Met" means that the peers remember a meeting just before the difference began.

| Honest | Recent | Scattered through history | Restored backup | Ten forked long ago | Only 41 differ |
|---|---|---|---|---|---|
| **Tips** | 3, 23 kB, 2 ms | 3, 23 kB, 1 ms | 6, 20 kB, 1 ms | 6, 33 kB, 2 ms | 3, 18 kB, 1 ms |
| **Tips, met** | 2, 23 kB, 3 ms | 2, 23 kB, 2 ms | 2, 18 kB, 2 ms | 2, 19 kB, 1 ms | 2, 18 kB, 1 ms |
| Head by head | 762, 401 kB, 62 ms | 402, 403 kB, 30 ms | 10,046, 400 kB, 25 ms | 2,002, 402 kB, 28 ms | 43, 0.9 kB, 0.4 ms |
| Bloom | 3, 5.0 MB, 355 ms | 5, 5.0 MB, 305 ms | 3, 5.0 MB, 481 ms | 5, 5.0 MB, 391 ms | 3, 5.0 MB, 318 ms |
| Bloom, met | 3, 26 kB, 34 ms | 5, 29 kB, 24 ms | 3, 25 kB, 38 ms | 5, 27 kB, 28 ms | 3, 0.1 kB, 0.4 ms |
| Ranges | 9, 308 kB, 11 ms | 8, 2.2 MB, 56 ms | 8, 410 kB, 13 ms | 8, 1.2 MB, 33 ms | 8, 2.9 kB, 0.4 ms |
| Rateless IBLT | 3, 990 kB, 51 ms | 3, 988 kB, 46 ms | 3, 1.0 MB, 52 ms | 3, 988 kB, 49 ms | 3, 2.5 kB, 0.5 ms |

| Under a flood | 10,000 one-word forks on each side | Both hold 10,000 already; a recent difference |
|---|---|---|
| **Tips**, met or not | 6, 1.7 MB, 58 ms | 4, 583 kB, 18 ms |
| Head by head | 4, 801 kB, 30 ms | 843, 401 kB, 143 ms |
| Bloom | 4, 5.6 MB, 302 ms | 5, 5.1 MB, 426 ms |
| Bloom, met | 4, 628 kB, 40 ms | 5, 26 kB, 128 ms |
| Ranges | 8, 1.7 MB, 73 ms | 9, 308 kB, 13 ms |
| Rateless IBLT | 3, 996 kB, 45 ms | 3, 990 kB, 45 ms |

The last column of the first table is `SIZE="--difference 40 --shape recent"`. Not in the tables: the other methods need
an index of all ids, which takes the two sides 1 s to build, or 2 s with the sums for ranges, or up to 4 s with the
rateless symbols. A peer would either pay that at each start or hold it in memory. Tips need nothing of the kind.

## Where tips lose

- **Under a flood.** Every branch is a tip, and is named in every exchange from then on: 10,000 forks
  that both sides already hold make each later catch-up cost 25 times the bytes, for good. The rateless table does not
  notice forks at all. We rely on admission instead, which stops an author at 32 forks; a flood like this one gets in only
  if other members relay it.
- **When little differs.** Tips cost 18 kB however small the difference, where the others need from 0.1 to 3 kB. Only
  when nothing differs, and the dossier is closed, does a digest spare them.
- **On a fork between peers that have not met**, by three one-way trips against the rateless table. On the field link its
  megabyte costs far more than those; on the office link it is slightly ahead. The probes sent 277 operations in vain
  after the restored backup, and none otherwise.

A Bloom filter between peers that have met is the closest rival in honest cases. But it needs a memory for each partner,
and partners are drawn at random from 300, so the 5 MB row is its usual one. Our hint is one number for all partners.

## What the comparison found

The first run under a flood took tips 0.7–1.0 s, and with 34,000 forks a side it was stopped after more than a minute.
The protocol was not at fault: looking up a name that was *not* held walked every branch of that author's log, so the
work was quadratic. Now only forks longer than their indexed start are walked. That made it 50–58 ms, the figure in the
table, and the larger flood takes 0.2 s (one run, on a short history), with another 1.9 s for its operations.

Two costs of a flood remain. Each batch by a forked author works out again what counts on all of their branches. And a
revocation carries a signature for each branch (`journal/signatures.md`).
