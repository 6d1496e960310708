# A restored sole admin who first meets another absentee trusts a deserted hub (open)

**How it showed.** A tester attacked [absentees_vouch_for_a_deserted_hub](absentees_vouch_for_a_deserted_hub.md). The only admin was restored from before her own change of hubs, two months on, and synced with a colleague who had been away too. She was then told that her work was left at the old hub.

**Cause.** She doubts a hub only while her copy must listen, and a sync with any member ends that. An earlier form of that fix warned her, but was wrong about commoner cases.

**Fix.** None was tried, since it was found too late for a fix to be attacked and checked. The copy should remember that it was restored until each hub has had a first visit.

**Test.** The story `wrong/restored_sole_admin_who_meets_an_absentee_trusts_a_deserted_hub`, which is expected to fail.
