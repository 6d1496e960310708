# A removed admin learned later members' keys by appointing himself

**How it showed.** In an attack on [keeping those keys from the removed](removed_learn_keys_from_votes.md). An admin who was finally removed signed a grant to himself, which had no effect, and it reached a member in a bundle.
From then on he was shown every later revocation of him, with the keys in its past.

**Cause.** A revocation was taken for conclusive only if it closed every seat of his, even one that had not passed.

**Fix.** Only seats that have passed need be closed (`access/conclusive.rs`). While he has another, he is still shown a later revocation that drops more of his permission operations, since that may be why it has not passed.

**Cost.** None.

**Test.** `secrecy::nor_can_he_bring_that_about_by_appointing_himself_again`, which was seen to fail.

**Attack.** Another engineer had him also sign something void before his removal. A later admin's repetition showed him nothing, but [one that the trustees carried did](void_past_draws_out_later_keys.md).
He is still told when a repetition is all that keeps him out (`but_he_is_shown_the_later_revocation_without_which_he_would_be_back`).

**A tester's attack.** It held. A void grant, a puppet's reappointment and five kinds of repetition showed him no later key in members, permissions or status. The wire was not inspected.
