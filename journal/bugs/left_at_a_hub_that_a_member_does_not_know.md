# Work was said to be left at a hub of which a member had not heard

**How it showed.** Ann let Ben in, and then listed a first hub, or replaced a dead one. `sync` and `status` said that all her work was left there. Ben did not know the address.

**Cause.** The count asked only what the hub lists for each member, and presumed that they would come.

**Fix.** A member counts at a hub only on evidence that they have heard of its listing (`dossier/known_hubs.rs`). Their first grant or something that they signed follows it, they have confirmed or reported holding it, or they can collect it at another hub
that they know and that answers. Anyone else is named, with the advice of a fresh ticket. A laptop that the history does not show to know of a hub reports at its first visit, so the doubt ends then.

**Cost.** One more report from each earlier member when a hub is listed or wiped, and 33 bytes in the mailbox's record. Someone who heard of the hub from a colleague, and has neither visited it nor signed since, is named needlessly.

**Test.** `work_is_not_said_to_be_left_at_a_hub_of_which_a_member_cannot_have_heard` and `a_new_hub_reaches_those_who_can_hear_of_it_at_the_old_one`, which failed before.

**Attack.** Another engineer played stories on real programs, by hand and at random, with three hubs that were listed, dropped, wiped and rolled back, and newcomers by ticket and by link. Whenever an author was told "left", each member had to collect it without her.
It was false in three more ways, all now fixed: for [a link that is older than the list](link_is_older_than_the_hub.md), for a hub that [a removal lists again](removal_undoes_a_change_of_hubs.md), and for [an author who has been away for a month](left_at_a_hub_that_everyone_has_left.md).
