# A puppet who forked in each term of office made every load slow

**How it showed.** In attacking [the fix for reappointments](ledger_takes_minutes_to_load.md): eight times the ledger cost 59 times as much.

**Cause.** Each fork is a run of one operation, and each run was tried again for each seat.

**Fix.** A run of which some revocation keeps nothing is shelved under that revocation, and is not looked at until a seat comes that it does not bind (`rule/candidates.rs`). No verdict changes.

**Cost.** None.

**Test.** `check long_ledgers::reappointments_of_a_puppet_who_forks_are_decided_in_proportion_to_their_number`, which counts reads.

**What remains.** If the admin forks too, so that each operation has only its own appointment in its past, each is still tried against every seat. `concurrent_appointments_of_one_puppet_…` shows that, and is
expected to fail. An index of the seats in each operation's past was built, under which a run sleeps until the next of its own seats comes. With it, eight times that ledger cost 8.4 times as much. But if the admin first
makes and closes as many other seats, it cost 57 times as much, and the index took memory in the square too. So it was taken out, and `concurrent_appointments_after_many_closed_seats_…` keeps that ledger.

No index is likely to do better. With d revocations, let the past of each of n grants hold any subset of them, and let each of n
operations be kept by any subset. An operation passes if some seat is closed by none of those that leave it out. That is the problem of orthogonal vectors, for which nothing much faster than n² is known, in a ledger of size n·d.
So only a limit on one key's seats would end it, and that would make malformed what existing homes may hold. Quotas slow it: a fork costs 1 MiB first hand, and 8 KiB when relayed.

**Attack.** A second engineer compared the engine with the naive model on 20,000 unruly histories, of which 19,500 were fresh. No verdict differed. The ledger with closed seats is theirs.
