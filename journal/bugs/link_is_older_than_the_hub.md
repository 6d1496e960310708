# A copy was said to be left at a hub that the invitee's link does not name

**How it showed.** Ann made a link, listed a first hub or replaced a dead one, and then approved the link. She and her colleagues were told that Dee's copy was left there. Dee knew no such hub.

**Cause.** A grant that follows a listing was [taken to mean](left_at_a_hub_that_a_member_does_not_know.md) that its holder's ticket names the hub. A link is made before its grant.

**Fix.** An invitation remembers the hubs on its link. Where those differ from the list, the approval first signs a setting for each, which says whether the link names it. Every member goes by that setting in place of the grant,
so Dee is named, with the advice of a fresh ticket, unless she can hear of the new hub at one that her link names. A record on the inviter's laptop alone would have left her colleagues presuming.

**Cost.** A new setting, number 15, which is signed only in this case and which older builds cannot read. Nothing is known of a link that an older build made, so its holder is named until she has visited.
A colleague who has been sent the grant, and not yet the edits just before it, presumes as before until they come.

**Test.** `invitations::a_copy_is_not_said_to_be_left_at_a_hub_that_was_listed_after_the_link_was_made`, which was expected to fail, and `nor_does_a_colleague_say_so_of_a_hub_that_has_replaced_a_dead_one`.

**A tester's attack.** It held in 44 random histories of links, changes among three hubs, demotions and removals, in which each "left" was checked by collecting without its author; and in one move after a dead hub was replaced.
