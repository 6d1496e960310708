# The ledger and the roster at scale

## The problem

The roster was decided afresh for every batch, so 3,000 revocations and re-grants took 1.5 to 2.7 s when they came one at a
time. And ancestry among permission operations was a vector clock over chains, whose length is the number of concurrent
operations: 1.1 MB of them made every later load take 12.6 s.

## Ancestry

| Option | Why not, or why |
|---|---|
| Vector clocks | Every operation after a wide fan pays for the whole fan, in time for each link and in memory. |
| A limit on links | The fan is then joined in a tree, and the clocks are as long. |
| Search the graph at each question | The sweeps ask millions. |
| A plain bit set for each operation | 625 MB for 100,000 honest operations in a row, by arithmetic. |
| **Bit sets as trees that share subtrees** | One path of the tree for an operation that adds itself to a past. Full subtrees take no room. |

Only the first and last were built. The same sets hold what a revocation keeps, and the grants that name each admin, so that
"is the author named in this past?" is one intersection however many seats there are.

## Deciding

A new operation is in nobody's past, so its own verdict follows from its author's seats. It can change another verdict only by
making a revocation stand that drops a permission operation which had passed, by carrying a grant that had fallen, or by changing
the line. Those decide everything afresh. All else runs **the same two sweeps over one entry**, so there is no second statement of
the rule to go wrong. A property test compares the whole roster with a fresh one after each arrival, in random orders.

We guessed that this would be enough, and it took only 1.5 s to 0.64. A profile then put deciding at a tenth of the rest. Each
revocation linked the tips of all 300 authors, and carried their signatures, which cost 7 s more to verify. It now links only those
that no earlier revocation does. The protocol also walked the ledger at each arrival to find who had been named; since only named
keys sign, the ledger knows.

`tideline-lab bench churn`, on a busy machine, in milliseconds:

| 3,000 changes, one at a time | Before | After |
|---|---|---|
| On 2 million edits | 1,510 | 81 |
| On 20,000 edits | | 84 |
| Verifying their signatures | 10,100 | 232 |
| At a replica of the protocol, with verifying and storing in memory | | 432 |
| All aimed at the same two editors (`--among 2`), on 20,000 edits | | 554 |

## Hostile shapes

`tideline-lab bench ledger`, for 10,000 operations by an admin and their puppets. Admission keeps far fewer of a removed admin's.

| Shape | Sent | Memory | Placing | Deciding, removed | Deciding, in office |
|---|---|---|---|---|---|
| A wide fan, then many links behind it | 17 MB | 26 MB | 86 ms | 2 ms | 2 ms |
| Interleaved chains, joined in pairs | 1.3 MB | 12 MB | 34 ms | 2 ms | 2 ms |
| A chain of puppets | 1.0 MB | 14 MB | 80 ms | 9 ms | 19 ms |
| One puppet appointed and removed again and again | 1.2 MB | 8 MB | 37 ms | 2 ms | **135 ms** |
| Seats by operations by revocations | 1.2 MB | 8 MB | 38 ms | 2 ms | **122 ms** |
| Charters, in a chain or as rivals | 1.2 MB | 7 MB | 21 ms | 4 ms | 4 ms |

The sweep used to try every revocation for every operation under every seat. Now an operation that has passed leaves the list, and
one that has not remembers what stopped it.

## What is not linear

- **An admin in office** can give one key many seats, operations and revocations. The sweeps then cost the product of two of those:
  57 s for 100,000 operations, at each load. An ordinary removal keeps all that; `revoke --since` drops it, and deciding then takes
  24 ms. We tried on paper to sort seats by depth, to work in ranges along `prev`, and to compare bit sets. Each has a shape that
  defeats it, as one would expect of what amounts to a product of Boolean matrices, so the sweep stayed the one that reads like the rule.
- Pasts that share nothing cost up to a bit for each earlier operation: 420 MB for 100,000 operations, from 13 MB sent.
- A revocation that keeps less than its author's appointment had seen costs one walk of the history for each appointment.
