# Removing a barred person again sent them what had been written while they were barred

**How it showed.** An engineer who attacked [the fix for a repeated removal](second_removal_shows_the_text.md) had Bob's disk lose Sam's removal. Bob accepted the loss, and wrote. Cat, who had never had the removal, removed Sam as Bob's `status` advised, and Bob's laptop sent Sam that text.
So it did for Eve, whom Sam had let back in. A demotion of Sam goes the same way.

**Cause.** The removed may read the past of their removal. With the first one lost, Cat's seemed to be the first, and the bar that knew better was lifted by it.

**Fix.** While a removal is lost, whoever is barred, or has a further seat from someone who is, is noted in the inventory. That laptop sends them no text until what it lost is back, or it serves them as a member (`Bars::denied_text`).

**Cost.** Such a person may be only warned of their removal by that laptop. The inventory has a further list, behind a flag, while there is anyone in it. As before, a bar binds only the laptop that had the loss.

**Test.** `repeated_removals::a_colleague_who_removes_or_demotes_a_barred_person_earns_them_no_text`, and the one after it.

**A tester's attack.** A tester had the laptop's own user repeat the lost removal, and then killed the peer, deleted one copy of the inventory, and deleted both. That held. It did not hold when the barred admin's promotee, rather than he, let a removed editor back in and a colleague removed her again: she was sent the text.
