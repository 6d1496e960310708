# Checking the promises from outside

**The problem.** The engine's tests and the simulator were written by people who knew the engine. The audit was to use
only the documents and the public interfaces, on real processes. [The results](../docs/PROMISES.md) are elsewhere.

## Knowing what the text should be

`log` gives an edit's links but not what it does, and a position sent to `edit` may be stale when it lands, so the client
does not know either. Three ways were considered, and only the last was built.

| Option | Sees | Misses |
|---|---|---|
| Check which tokens appear | Lost and excluded text | Wrong order, and which token a deletion hit |
| Believe `why` | Both | A peer that is wrong in both places |
| Guess the content, and hash it as `FORMAT.md` says until the id agrees | Every byte | Nothing in the one document |

Tokens are single code points, so an edit has a few hundred readings at most. It worked on the first run, which also
shows that the format document is enough to compute ids from.

## Reading a moving peer

Status, text, members and log are four requests. Logs only grow, so if the log is no longer than the first answer said,
all four describe one state. Eight or nine readings in ten do, by the load. The others still have their log's verdicts checked.

## Hiding a lost edit

A peer that loses an edit in a power cut gets it back from a colleague in a round trip. So each peer is read once after a
restart before it can reach anyone. With syncs ignored, the audit then finds hundreds of lost operations.

## What it found

Five of the first six runs left a member stranded, with nobody asking for a sync. The first guess, a long back-off, was not
what the evidence pointed to: the three stranded peers that were examined had address records a third the size of the others',
and each had had a power cut or an old disk.

## Where the audit was wrong

Three changes to the audit followed a failure. Someone who had not made them upheld one and reversed two.

| It reported | The cause | The first answer | The verdict |
|---|---|---|---|
| A stranger was served | The hostile admin, who has a copy, attacked the stranger too and so gave it one | Attackers leave the stranger out. It must still get nothing. | Upheld: no system can stop a member from giving away a copy |
| Peers describe a revocation differently | `keep` is a set, listed in any order | The audit sorted it | The peer was at fault. `log` sorts it, and the audit does not. |
| A peer would not start | Twelve flips in a tiny home hit both copies of the key | One copy was always spared | That weakened the fault. The store now pieces a key together from two damaged copies, and the flips go anywhere again. |

A fourth came with the next run of seed 4: two removed peers "did not know". Each had been revoked by several admins at once, and so
may read only the past that those revocations share, which lets it apply none of them. Both showed the warning that is meant for
that case, which the check had never heard of. It was changed to accept that warning from a peer with concurrent revocations.

Someone who had not made that change found the old check wrong, and the new one too kind. It was wrong because a peer cannot both
apply a revocation and be denied its past. But any two concurrent revocations now excused a peer: void ones, those of a seat that
it had left long before, and two made on the same text, which it can apply. In a storm of duels and invitations back, that may be
anyone. So they had the check take a warning only where no revocation of some seat fits in what the peer may read.

**Seeds 38 and 41 then broke it.** Four removed admins were only warned, and still showed themselves as admins. The kinder check passes
both records, by accident. Concurrency was not the cause: each peer had applied every revocation that it could, and was a member even so.
What put three of them out was an endorsement, and the fourth a later revocation, and each of those followed text that they may not read.
So that check asked the impossible too. The third version asks the model: given all that this peer has or may read, is it a member?
Only then is a warning enough. Both records pass that, and a peer that could have applied its removal does not. The lab's check of
scripts had the same two faults, and now asks the same question. Someone who had written neither read both, and upheld them.

The two records did show a fault in the peer: [the warning did not outlast a crash](../docs/PROMISES.md#failures).
Its fix added an event to those that the test of presence expects. The list is still exact, and a second reader upheld that.

It was also too kind in two ways, neither found by a failure. Members were said to converge in 20 ms, less than a round trip:
the clock had started only when the last reader came back from a request, up to 1.5 s after the last fault. And convergence
compared text and members, but not digests. Both were tightened, and the seeds run again.

## Can the equipment fail?

With the power cut, the full disk and the byte flipper each made to do nothing, 8 of the 11 tests of `tideline-disk-faults` and 9
of the 32 of the store failed, among them the store's control, which requires a loss when syncs are ignored.
