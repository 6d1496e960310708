# An admin could still lead everyone away from the hub where his removal waited

**How it showed.** In an attack on [change_of_hubs_leaves_a_member_behind](change_of_hubs_leaves_a_member_behind.md). Ann is offline with her removal of Cy, and he has three ways to have the others leave her hub before she posts it.
He removes her first. He lists the hub's key at a false address, as if it had moved. Or he signs so many listings that hers is no longer among the eight that are used.

**Cause.** Only members were waited for. The old address of a hub that had moved was given up at once. And for a hub that was never dropped, the edit that everyone had to hold was its old listing.

**Fix.** No former hub is left early while someone's removal can be contested, or before everyone holds the new list too. A moved hub's old relay stays in use, and its mailbox is reached through that.

**Cost.** While a removal can be contested, a dropped hub is used for the whole 30 days.

**Test.** `changed_hubs::nor_by_removing_his_remover_first`, `nor_by_saying_that_the_hub_has_moved` and `a_hub_that_is_crowded_off_the_list_is_used_until_everyone_holds_the_new_list`, which failed before.

**Attack.** Another engineer found three more ways, all now fixed. On real programs, [a removal that excluded his change of hubs](removal_undoes_a_change_of_hubs.md) reached nobody, and he read what was written next.
He could also [drop the only hub, or use up the room for former hubs beforehand](former_hub_is_not_visited.md). An admin who lists a hostile hub of his own, and waits until all have moved there, is still the stated limit of a sole hostile hub.
