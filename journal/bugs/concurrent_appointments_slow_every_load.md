# Concurrent appointments of one puppet made every load slow

**How it showed.** In attacking [the fix for a puppet who forks](forking_puppet_slows_every_load.md). The admin forks too, so that each of the puppet's operations has only its own appointment in its past. The cost grew with the square of the ledger.

**Cause.** Each operation was tried against every seat, though its author had held only one.

**Fix.** A run whose author did not hold a seat sleeps until the next seat in its past (`rule/candidates.rs`). A first attempt listed those seats for each run. That was quadratic in time and memory once the runs shared a past with many closed seats, and was
taken out. The next seat is now found in the tree in which the ledger already keeps each past. What was found in a subtree is remembered until the sweep has passed that seat, and serves every past that shares the subtree (`SetArena::least_above`). No verdict changes.

**Cost.** A note for each subtree that was searched, until the sweep ends.

**Test.** `check long_ledgers::concurrent_appointments_…`, both of which were expected to fail. The engine still agrees with the naive model and the vectors.

**What remains (open).** An operation is still tried against every seat that its author did hold, unless one revocation stops it under all of them. Let two removals close a chain of seats in turn, and let the puppet fork as often after those:
eight times the ledger then costs 63 times as much. `seats_that_rival_removals_close_in_turn_…` shows that, and is expected to fail.

A second attempt was built. A revocation keeps nothing that arrived after it, so each shelf was kept in order of arrival, and a seat lifted only what had arrived before the first revocation that binds it. That passed the test, at 7 times
as much, and agreed with the naive model on forks under many seats. Two variants defeated it: the removals that the seats waive arrive last (62 times), or every other seat is open and unknown to the forks (58 times).
Finding that first revocation also made `reappointments_are_decided_…` fail (42 times). So it was undone. A shelf for each pair of revocations was not built, since a third removal would defeat it.

This page once argued that no index can end the class, since it is the problem of orthogonal vectors if any revocations may close a seat and any may keep an operation. But they may not. A revocation that keeps an operation is signed after
it, and so closes every seat in its past. Only the held seats that the fewest revocations bind can therefore admit it. That is a lead and no cure, since in the first sweep what binds a seat is not known until its turn.

Nor is a bound a cure. If an operation were malformed for having too many of its author's seats in its past, a hostile admin could silence an honest one for good by appointing her that often, and existing homes might hold such operations.
If a peer merely declined it, honest peers would stay apart. Quotas slow the attack: a fork costs 1 MiB first hand, and 8 KiB when relayed.

**Attack.** A second engineer compared the engine with the naive model on 20,000 fresh unruly histories, and a roster that catches up with one decided afresh on 24,000. Those are short and have few seats for one key, so he added
`check rule::forks_under_many_concurrent_seats_…`, in which three keys fork under up to 140 seats, and ran 800 of those. No verdict differed.
