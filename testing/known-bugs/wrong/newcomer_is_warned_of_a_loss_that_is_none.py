"""A newcomer who has everything is told by her first `sync` that her copy may lack work, if any parcel at the hub has ever expired.

Cause: `join` reads the mailbox from its start, so its first page says that parcels are lost, and that is kept for the next `sync` (`has_untold_loss`).
Fix: forget a loss that was met before the first copy was complete.
Needs: cc

Fails with: may lack work
"""
from hubs import *
from office import *


def story():
    hub = Hub()
    ann, ben = office([hub], "Ben")
    for days in (20, 20, 20) if FAULT else (1, 1, 1):
        ann.type("More. ")
        visit(ann, ben, ann, ben)
        days_pass(days, hub)
    visit(ann, ben, ann, ben)
    assert "may lack" not in ann.show("sync", "d").stdout
    cy = newcomer(ann, "Cy")
    assert agree(ann, cy) is not None
    if "may lack" in cy.show("sync", "d").stdout:
        yield "Cy has just joined and has everything, and is told that she may lack work"


tell(story)
