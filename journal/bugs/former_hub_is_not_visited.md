# An admin could still keep colleagues from the former hub where his removal waited

**How it showed.** In an attack on [removal_is_dodged_despite_a_former_hub](removal_is_dodged_despite_a_former_hub.md). Cy dropped the only hub. Ann was told that her removal of him was left there, but Ben's `sync` refused to go, since no hub was listed.
Or Cy first listed and dropped eight hubs while someone was away. The next hub that Ann listed was then left the moment that he dropped it.

**Cause.** Commands asked whether a mailbox is listed, and not whether one is in use. And of the former hubs only the eight oldest were kept.

**Fix.** `sync`, `requests` and `approve` go to any hub that is in use, and `sync` says so if none of them is listed. Of too many former hubs, those that the most senior admins listed are kept.

**Cost.** None. An admin can still push out a hub that only he or his juniors have listed, but he could as well have listed a hostile one.

**Test.** `changed_hubs::nor_by_dropping_the_only_hub` and `an_admin_cannot_use_up_the_room_for_former_hubs_ahead_of_one_that_his_senior_lists`. Both stories failed on the programs from before the fix.

**A tester's attack.** It held in 44 random histories of links, changes among three hubs, demotions and removals, in which each "left" was checked by collecting without its author; and in one move after a dead hub was replaced.
