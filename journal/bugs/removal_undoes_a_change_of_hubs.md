# A removal that excluded a change of hubs reached nobody, and was said to be left

**How it showed.** In an attack on [removal_is_dodged_despite_a_former_hub](removal_is_dodged_despite_a_former_hub.md). Cy replaced the hub, and everyone followed. Ann then removed him with `--since` an earlier edit.
She left that at the old hub, and was told so. Ben stayed at the new one, and Cy read what he wrote next.

**Cause.** The removal undid both edits on Ann's laptop alone. A hub whose listing was excluded was left at once. The old one was listed again by its first edit, which everyone was known to hold.

**Fix.** The revocation that excludes a hub's setting stands in for that setting (since [widened](removal_flips_the_hubs_by_another_way.md)). The excluded hub is used until every colleague holds the revocation, like one that is dropped.
A member counts at the hub that has come back only once they are seen to hold it.

**Cost.** A hub that a removed admin chose sees the members' addresses and sealed parcels until all have heard of the removal, or for 30 days, as it would if it were dropped by hand.
Until a colleague has reported at the restored hub they are named, though they can collect the removal at the other.

**Test.** `changed_hubs::nor_when_his_removal_excludes_his_change_of_hubs`. Its story failed on the programs from before the fix.

**A tester's attack.** It broke twice. With an older demotion of the lister, or a removal that revives a change of hubs, one hub outage leaves the removal undelivered and said to be left (3 of 3 each).
