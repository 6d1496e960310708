# A change of hubs left members behind, and let an admin dodge his removal

**How it showed.** In the check of the promises, among laptops that meet only by hubs. While Ann was offline with her removal of Cat, Cat added a hub and dropped the old one. Ann left the removal at the old one, was told
that it was left, and nobody ever came for it. Anyone who slept through such a change was alone for good, and so was an admin who added and dropped in one command. An invitee waited on the old hub until her link expired.

**Cause.** A laptop left a hub the moment that it held the edit which dropped it, though the others knew only the old list.

**Fix.** A laptop that has used a hub goes on using it until every colleague is known to hold the drop, by their reports or because all are connected, or for 30 days (`dossier/former_hubs.rs`). An admin also stays while a link of hers has yet to expire. Nothing is said to be left there.
A first design kept only the mailbox, and those who had no other link then waited a minute for its poll. A hub whose listing is excluded with its author was left at once, [which was wrong](removal_undoes_a_change_of_hubs.md).

**Cost.** A small record for each dossier that has hubs. A dropped hub still sees each member's address and sealed parcels, and whoever has its address can still use it, until all of them have been by, and otherwise for the 30 days. If it is dead, each `sync`
meanwhile waits up to 5 s for it, and a new network half a second.

**What it does not reach.** Someone who is away for longer than that, or whose only hub has died, still needs a fresh ticket. [The others are told so](left_at_a_hub_that_a_member_does_not_know.md).

**Test.** The three in `changed_hubs.rs`, `invitations::a_link_still_works_once_its_hub_has_been_replaced` and `hubs::but_not_until_a_member_who_was_away_has_heard_of_that`, which failed before.

**Attack.** On real programs, [the removal could still be dodged](removal_is_dodged_despite_a_former_hub.md), and [a hostile dropped hub could stall everyone](dropped_hub_goes_on_stalling.md). Both are fixed. By reading, it learns no more than it did while listed, and can hide only what was left nowhere else.
