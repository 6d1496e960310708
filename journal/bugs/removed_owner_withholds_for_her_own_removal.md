# Someone who was out withheld work for her own removal

**How it showed.** An engineer who checked the changed tests ran CI's seeds of the simulator, and day 28,209 of those with charters failed. Ann had revoked herself, and her disk then lost a block.
The revocation came back and stood, but another operation that her inventory listed beside it never did. Her laptop said that it had lost a removal, and kept from the members some work that only she held.

**Cause.** The inventory [lists the notices of votes for a removal](lost_endorsements_forget_a_removal.md), and the removal is missing until those are back too. That held even where its subject was the laptop's own user, from whom nothing there can be kept.

**Fix.** While the user is removed on her own copy, that removal is not waited for (`Bars::missing`). The bar stays, and is waited for again if she ceases to be removed.

**Cost.** What she hands over meanwhile could reach someone whom she had let in, if her removal later falls for want of the lost vote.

**What remains.** A laptop still withholds its work for a lost vote on someone else's removal that stands, since a colleague could later hear the other half of a duel. By reading, the simulator [does not excuse that](../simulation.md#what-is-excused), though no seed has shown it.

**Test.** `someone_who_is_out_withholds_nothing_for_a_lost_vote_on_her_own_removal`, in the simulator's `stories.rs`, which was seen to fail.

**A tester's attack.** It held, in two runs. An admin who had removed herself lost a senior's removal of her, which had voided her guest. The guest stayed barred and got nothing, with the loss accepted or not. A lost vote was not tried.
