# A removal that changed the list of hubs in another way reached nobody

**How it showed.** A tester who attacked [removal_undoes_a_change_of_hubs](removal_undoes_a_change_of_hubs.md) found two ways round it. In one, the admin who had changed the hub fell with his appointer, and had been demoted before.
In the other, the removal voided another, and so brought an excluded change back. The colleagues' hub was down for one visit. The remover was told that her work was left, never went there again, and the removed admin read on.

**Cause.** One revocation was picked to stand in for an excluded setting, and it could be an old one that everyone held. Nothing stood in for a setting that was revived.

**Fix.** `View::reversals_of_hub` no longer picks. If an edit of a hub is excluded, or survives a revocation that would not have kept it, then every revocation of its author, of their appointers and of whoever backed their removal counts, with the votes for those, and so does each charter that has been in force.
The hub is used until each colleague holds them all.

**Cost.** After such a dispute a former hub may be used for longer, though still for 30 days at most. A colleague may be named needlessly, until they report holding the latest of those revocations.

**Test.** `changed_hubs::nor_when_the_change_was_by_his_appointee_who_had_been_demoted_before` and `nor_when_his_removal_revives_a_change_that_he_had_excluded`.
Seen to fail without the fix.

**Attack.** A second tester flipped the list by a charter, and by removing an endorser, neither of which the first fix counted. Both now do: `nor_when_a_charter_upholds_the_removal_that_excludes_his_change`.

**A tester's attack.** A tester reran the stories of the charter and of the removed endorser, and tried nothing new. Both held.
