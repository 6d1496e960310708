# 33,000 reappointments of one puppet made every load take a minute

**How it showed.** `stops/ledger_takes_minutes_to_load`.

**Cause.** `rule/sweep.rs` tried each of a key's waiting operations against each of its seats, and each against the revocations that bind that seat.

**Fix.** A key's operations, and the revocations that name it, are cut into runs in which each follows the last (`rule/candidates.rs`). Within a run, a binary search finds the operations that have a seat in their past, and the revocations that could stop one. No verdict changes.

**Cost.** One more file beside the rule.

**Test.** `check long_ledgers::reappointments_are_decided_in_proportion_to_their_number`, which counts reads. The tests against the naive model still pass.

**Attack.** The second engineer who wrote this also tried a neighbour, and it is **open**: if the puppet forks each time, every run has one operation, and eight times the ledger costs 59 times as much. `reappointments_of_a_puppet_who_forks…` shows it, and is marked as a known bug. Quotas slow that attack, since a fork costs 1 MiB first hand and 8 KiB when relayed. Revocations that are concurrent, or keep less and less, break runs too. In general the question is whether two arbitrary sets are disjoint, so what is left is to bound the seats of one key, which would make malformed what existing homes hold, or to keep the roster in the snapshot.
