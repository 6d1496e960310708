# A removal from one dossier makes a person's computers pass for lost

**Found by** an independent tester of the core, by reading the code and then on real peers.

**How it showed.** Ann removed Dee from one dossier by name. On Dee's desktop, `device` then called devices 1 and 2 lost. A dossier that she started there had no place for her laptop, and one that she started on the laptop did not follow.

**Cause.** `unfit_keys` (`tideline/src/people/devices.rs`) takes a key for lost if some copy has removed it and kept another key of the card. A removed computer is sent the removals only up to its own, so its copy shows the later keys of the same act as members for good.

**Fix.** Only copies of which this computer is still a member are asked.

**Cost.** None seen.

**Test.** The story `wrong/removal_from_one_dossier_makes_a_persons_computers_pass_for_lost`. It failed before.
