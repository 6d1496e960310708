# 33,000 reappointments of one puppet made every load take a minute

**How it showed.** `stops/ledger_takes_minutes_to_load`.

**Cause.** `rule/sweep.rs` tried each of a key's waiting operations against each of its seats, and each against the revocations that bind that seat.

**Fix.** A key's operations, and the revocations that name it, are cut into runs in which each follows the last (`rule/candidates.rs`). Within a run, a binary search finds the operations that have a seat in their past, and the revocations that could stop one. No verdict changes.

**Cost.** One more file beside the rule.

**Test.** `check long_ledgers::reappointments_are_decided_in_proportion_to_their_number`, which counts reads. The tests against the naive model still pass.

**Attack.** The second engineer who wrote this also tried a neighbour, and found [a puppet who forks](forking_puppet_slows_every_load.md).
