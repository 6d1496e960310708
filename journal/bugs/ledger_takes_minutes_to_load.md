# 33,000 reappointments of one puppet make every load take a minute

**How it showed.** `stops/ledger_takes_minutes_to_load`.

**Cause.** `rule/sweep.rs` tries each of a key's waiting operations against each of its seats, and each against the revocations that bind that seat.

**Fix.** **Open.** No change was tried. Whether some seat admits an operation is, in general, whether two arbitrary sets of revocations are disjoint, so a shortcut for this shape would leave its neighbours. What is left is to bound the seats of one key, which would make malformed what existing homes hold; to charge the product to the signer's quota; or to keep the roster in the snapshot, which spares every load but the first.

**Cost.** None.

**Test.** The story, which is expected to fail.
