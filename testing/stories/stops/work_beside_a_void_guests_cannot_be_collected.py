"""An honest editor's work is said to be left at the hub, and an admin who has made a removal cannot collect it until a colleague returns.

Ann removes Bob while offline. Bob, who has not heard, invites Eve, who types four words. Ben corrects those, writes a report, is told that all is
left, and goes away. Ann then cannot take his report, though it counts, and all that it builds on is at the hub and sealed for her.
One word is enough. With CONTROL=1 Bob types the words himself.

Promise: 22 ("left at a hub" means that every other member can collect it), 23.
Right result: Ann has Ben's report.
Cause: mailbox mailbox.rs `posters` and `to_ask` ask only for people with a standing, and the holder of a grant that never passed has none.
So the search of disowned.rs, for former members' packs in a member's past, never sees her parcels.
"""
from office import *
from hubs import *


def story():
    ann, bob, ben = office([Hub()], "Bob", "Ben")
    ann.grant(bob, "admin")
    visit(ann, bob, ben)
    ann.ask("revoke", "d", bob.key)
    eve = newcomer(bob, "Eve")
    writer = eve if FAULT else bob
    writer.type("The pier was sold. ")
    visit(writer, ben)
    ben.type("old ", at=4)
    ben.put("report", "Ben's report.")
    assert sync_says_left(ben)

    for _ in range(3):
        ann.show("sync", "d")
    collected = ann.cat("report")
    visit(ben, ann)
    assert ann.cat("report") == "Ben's report.", "the report does not count"
    if not collected:
        yield "Ben was told that his report was left at the hub, and Ann could not collect it until he came back"


tell(story)
