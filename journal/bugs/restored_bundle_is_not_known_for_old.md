# A home that was restored from a bundle did not know that it might be old

**How it showed.** A tester of the operator's tools had Ann remove Mal, lose her disk, and come back by `recover` and last night's bundle. `status` gave no warning, and her laptop sent Mal her new text without waiting to hear anyone.

**Cause.** A first copy under a key that had been used before only held back votes. That suits a copy from a live colleague, but a bundle can be of any age.

**Fix.** A bundle that completes such a copy marks it as [restored](restored_home_serves_the_removed.md) (`OpenDossier::complete_by_bundle`).

**Cost.** It sends nothing until it has heard a colleague or a hub, even if the bundle is fresh. As with any restored home, the first whom it hears may be the person removed.

**Test.** `sealing::a_key_that_is_back_with_an_old_bundle_says_that_its_copy_may_be_old`.
Seen to fail without the fix.

**A tester's attack.** It held. `bundle read` was killed at each of its first 29 fsyncs and run again, and always warned. A sole founder could still invite, with a hub or without; two recovered homes synced with each other; with a hub, the removal was heard first and the removed got nothing.
