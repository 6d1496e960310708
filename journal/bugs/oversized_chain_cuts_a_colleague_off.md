# An admin's oversized chain of grants cut a colleague off for good

**How it showed.** `protocol::an_admin_cannot_cut_a_colleague_off_beyond_his_own_removal`.

**Cause.** A hello showed the chain to its sender's senior seat, however long. Any admin can give anyone such a seat, at the end of a chain that no peer will read.

**Fix.** Several seats are tried for a chain that fits, short ones first. If none does, the hello has no chain, which does for every peer that has heard of its sender.

**Cost.** Someone whose every chain is over 4 MiB is heard only by peers that hold a grant to them.

**Test.** The one that showed it.

**Attack.** A second engineer aimed the seat at a newcomer's inviter instead. Her chain ran through the inviter's senior seat even after its maker was removed and it had fallen, so he
could still make it too long. A chain now runs through seats that passed, at no cost. `a_newcomers_chain_does_not_run_through_a_seat_that_a_removed_admin_gave_her_inviter` failed before that.

While he sat, he could still do it. So if no chain through senior seats fits a stranger's hello, the one with the fewest bytes is now searched for, among all grants that passed. He can add to those, but take none away.
That search can read every grant, for each hello. `nor_can_a_sitting_admin_make_it_too_long_for_a_hello` failed before it.
