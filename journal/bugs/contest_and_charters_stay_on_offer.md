# A contest stayed on offer, and two charters were offered by turns

**How it showed.** In an attack on [a step that never ended](step_in_a_dispute_never_ends.md). Five trustees removed and voted out each other at random, and then each took every step that `status` offered.
In 20 of 24 histories a removed trustee was offered `contest` again and again, and each time signed another motion, over which the votes could split. In one, a sitting trustee was offered two confirmations by turns, each of which replaced the other's charter.
After a first fix, `contest` still stayed on offer in 288 of 600 harder histories.

**Cause.** A contest was offered whenever one could be signed, and then unless the earlier one would by itself restore its author. And each step was found without regard to the others, though a trustee's latest charter replaces their earlier ones.

**Fix.** No alert offers a contest to someone whose motions would restore them, or already drop all that another would (`acts/contest.rs`). While a trustee's latest vote answers one alert, no later alert offers a step that only writes
another charter, and says why. A removed trustee's ways back come one at a time too (`permissions/alerts.rs`).

The same histories showed two more. A trustee who was no admin was offered to adopt a lapsed demotion for ever, and the charter that she wrote would have removed its subject: that is now offered only to admins.
And the offer to appoint an admin was refused if every trustee of the voter's own latest charter was out: the present trustees are then named.

**Cost.** `status` plans the contest again for someone who is removed, and each confirmation again for a trustee who has voted for a charter. Two removals that need different charters are offered one after the other.
If the first charter is never adopted, the second is not offered, though `confirm` still signs it. Of 1,500 histories, two ended so while the members were still a quorum.

**Test.** `dead_ends::a_trustee_is_not_asked_to_back_two_charters_by_turns`, which was expected to fail, and `the_steps_that_are_offered_come_to_an_end` in the API's crate, which was seen to fail in each of these ways.

**A tester's attack.** It broke twice, in 120 random disputes over real syncs. The offered `grant --role admin` is refused for a drop that it cannot name (2 histories, and a script), and one history never ends (5 of 5). Two other refusals were of steps gone stale.
