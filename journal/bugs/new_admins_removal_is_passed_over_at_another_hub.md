# Text was sealed for someone whom a new admin had removed at another hub

**How it showed.** In an attack on [the wait for other hubs](second_hub_gets_text_before_the_first_is_heard.md). Cy's grant of admin was at a slow hub, and her removal of Mal at a quick one. In one `sync`, Ben passed over her parcels at the quick hub, learned of her at the slow one, and there sealed his text for Mal.

**Cause.** A hub stayed heard for the round, though it had been asked only about the members who were known then.

**Fix.** News of a new member outdates the word and the saved alarm of every hub. Going back for parcels that were passed over drops the saved alarm too.

**Cost.** With two hubs, one more visit before the first post that follows a grant, which a slow hub can draw out to 30 s.

**Test.** `hub_abuse::nor_is_text_sealed_on_a_word_that_is_older_than_news_of_the_remover`, which failed before.

**Attack.** A grant in mid-`sync`, and one beside a hub that dawdles, showed [a hang](two_visits_wait_for_each_other.md) and [a repeated wait](slow_hub_is_awaited_before_every_post.md). With those fixed, the 30 s are the one
wait that any round of visits gives a hub which may hold a removal.
