# `status` said that work was left at a hub which `sync` had just found gone

**How it showed.** In an attack on "left at the hub". With no peer running, `sync` failed to reach the hub, and `status` then said that nothing was unposted.

**Cause.** A failed visit was remembered only by its process. A loss that a visit had seen was saved only if the visit came to its end.

**Fix.** A visit that did not hear the hub takes the date off the saved record, and a loss is saved as soon as it is seen.

**Cost.** After a `sync` with no network, `status` says that the hub has not been heard from lately, as a running peer does.

**Test.** `cli left_at_hub::once_a_sync_has_found_the_hub_gone_status_no_longer_says_that_work_is_left_there`. The early save has no test of its own.

**Attack.** With two hubs the bug remained: once one had settled, `sync` broke off its visit to the silent one and saved nothing, so `status` still said that all was left there. A visit that is broken off so now takes the date off too.
`left_at_hub::nor_if_that_sync_has_settled_with_another_hub` failed before.
