# A removed admin still learned later members' keys, by signing something void beforehand

**How it showed.** In an attack on [the fix for his appointing himself](void_grant_draws_out_later_keys.md). He signed a void grant after his demotion, which his removal then kept, and appointed himself after that removal.
A later admin removed him again, keeping only what stood, and the trustees carried that. He was shown it, with the keys in its past.

**Cause.** While he had any seat that had not passed, a revocation that dropped any of his permission operations was taken for a possible reason.

**Fix.** Such a seat matters only if it would pass without the repetitions, which is found by deciding the ledger without them (`access/conclusive.rs`).

**Cost.** The ledger is decided once more whenever his standing is worked out for him, if he has such a seat and his removal has been repeated.

**Test.** `secrecy::nor_by_having_signed_something_void_before_his_removal`, which was seen to fail.

**A tester's attack.** It held. A void grant, a puppet's reappointment and five kinds of repetition showed him no later key in members, permissions or status. The wire was not inspected.
