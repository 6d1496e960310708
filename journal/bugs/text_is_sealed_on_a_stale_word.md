# Text was sealed for someone whose removal had come to a hub during a slow visit

**How it showed.** In an attack on [the wait for other hubs](second_hub_gets_text_before_the_first_is_heard.md). Ben's visit to a slow hub was under way when Ann left a removal at the other. What he typed afterwards went into that visit's post, sealed for Mal.

**Cause.** A visit awaited the other hubs once, and took any word since it began. It also believed its own last page, however long it had since waited or fetched.

**Fix.** Before each post of packs, the other hubs' word must be newer than the user's last edit. A page that is over a second old is listed again. A visit that is waiting ends if another needs a newer word from its hub, so that two never wait for each other.

**Cost.** With two hubs, a dial for each post that follows an edit, or half a second if the other is silent. A round trip after a long fetch or wait. What is typed during the wait itself goes on the same word.

**Test.** `hub_abuse::nor_is_an_edit_sealed_by_a_visit_that_was_under_way_when_it_was_made`, and `alarms::a_removal_that_is_left_during_a_long_wait_is_heard_before_anything_is_sealed`. Both fail without the fix.

**Attack.** The fix brought two bugs, both since fixed: [two visits did wait for each other](two_visits_wait_for_each_other.md) on a running peer, and [a slow hub was awaited before every post](slow_hub_is_awaited_before_every_post.md).
