# The step that appoints an admin could not be taken, and two trustees were offered steps without end

**How it showed.** An engineer who attacked [the fix for steps that stayed on offer](contest_and_charters_stay_on_offer.md) found both in random disputes.
With no admin left, a trustee who had voted for a charter was offered `grant --role admin`. It was refused until she named a decision to keep or drop, which `grant` had no way to say.
And two trustees each voted for the other's charter, which dropped a lapsed removal, and were then offered to adopt that removal by a new charter, by turns.

**Cause.** Her grant is also a vote, and she could cast that only by a charter. And the offer to adopt a lapsed removal took no notice of the vote to drop it.

**Fix.** `grant` takes `--drop` and `--uphold`, as every other vote does, and its refusal says which to add. The editor asks likewise.
A trustee whose latest vote drops a lapsed removal is not offered a charter that adopts it, though `confirm` still signs one (`permissions/alerts.rs`).

At first the appointment was offered without its drops, which are known only once it is planned, and so was refused once. `status` now plans it on a copy (`permissions/dead_ends.rs`).

**Test.** `dead_ends::a_trustee_who_appoints_an_admin_can_name_the_decision_that_she_drops`, and `a_trustee_who_has_voted_to_drop_a_lapsed_removal_is_not_asked_to_adopt_it_again` in the API's crate. Both failed before the fix.

**A tester's attack.** The appointment was refused with nothing signed, and was then accepted with either flag, in words and in JSON. Five real trustees took every offered step in 24 random disputes, the one that had been endless among them, and all came to an end in agreement. It held, though an admin's ordinary grant accepts either flag and goes ahead.
