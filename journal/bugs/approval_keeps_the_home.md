# `approve` kept the home while a hub dawdled, and `requests` waited for the slowest hub

**How it showed.** In the attack on [slow_hub_locks_the_laptop](slow_hub_locks_the_laptop.md), and in reading the code for it.

**Cause.** An approval could not be repeated once it had signed, so it could not give way. Notes about invitations were awaited from every hub, for up to three minutes each.

**Fix.** An approval that is repeated says so (`is_repeat`), and if its grant stands, it only tells the hubs. So it gives way like `sync`. Invitations are checked side by side, and once one hub has answered about one, the others have five seconds.

**Cost.** A field in the API. A request to join that is only at a slow second hub is not listed until that hub answers in time. At first nothing said so. `requests` now names each hub on an unused link that it has not heard (`requests_names_a_hub_that_has_not_answered_though_another_has`).

**Test.** In `hub_abuse.rs`: `nor_does_one_that_dawdles_during_an_approval`, `an_approval_that_has_given_way_after_signing_still_tells_the_newcomer` and `a_hub_that_dawdles_does_not_hang_requests_at_another`. All three failed before.

**Attack.** A second engineer read each point at which an approval can give way, and ran its tests, but no new case. A repeat cannot sign twice, or report an old grant for a new request, since a member is never waiting.
If the command that was let in removes the newcomer, the repeat is refused.
