# Excluded work was listed as it had arrived

**Found by** a lead of an earlier test, and then by the check below.

**How it showed.** Two laptops with the same operations listed excluded grants, and excluded edits of a key that had forked, in different orders. A list that was cut short could so have different items.

**Cause.** They went by the ledger's entries and by branches, which are numbered as they arrive. By reading, so are the documents by which passages went.

**Fix.** Permission operations go in the order of the history of permissions, edits by their place in their author's log and then by id, and passages by the name of their document.

**Cost.** One walk of the ledger for each listing.

**Test.** The story `wrong/views_follow_the_order_of_arrival` is a standing check. It gives one history to four homes of one key: by bundles forward and backward, by one bundle, and by a sync. It compares some 220 answers of every GET route
of a dossier in `/openapi.json`, before and after a restart. A new route is compared unless it is listed with a reason, and one with a new kind of parameter breaks the story. It has one fixed history, and no hub.

**What still differs.**

| What | Why it is left |
|---|---|
| The order of `moments` for a key that has forked | Nothing signed orders two forks, and `revoke --since` cuts them by arrival. A list in another order would mislead about what a choice keeps. The check compares it as a set. |
| The order of tips, and a version's count of operations | The first is a set, and the second a place in this laptop's log. |
| The time of an edit | It is that of the next signature which is kept. For a change of name that is [an open bug](time_of_a_name_differs_by_its_route.md). |
