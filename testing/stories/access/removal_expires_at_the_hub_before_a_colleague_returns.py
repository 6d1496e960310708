"""Ann leaves her removal of Mal at the hub, and she and Ben are then away for 40 days. The hub lets that word expire with the other parcels.
Ben comes back first, and leaves his new work there sealed for Mal too. With CONTROL=1 they are away for 20 days.

Promise: a removed person is sent nothing new by anyone who has visited the hub since the removal was left there.
Right result: Mal does not get the text.
Cause: word of a removal lives 30 days (hub mailbox/expiry.rs). Ann's slip outlives it, but gives only its id, on which nobody holds work back.
Needs: cc
Fails with: Mal reads what Ben wrote
Known issue: An expired removal
"""
from office import *
from hubs import Hub, days_pass, office, visit


def story():
    hub = Hub()
    ann, ben, mal = office([hub], "Ben", "Mal")
    ann.ask("revoke", "d", mal.key)
    ann.ask("sync", "d")
    days_pass(40 if FAULT else 20, hub)
    ben.type("Secret. ")
    ben.ask("sync", "d")
    visit(mal)
    if "Secret" in mal.cat():
        yield "Mal reads what Ben wrote after he had been to the hub"


tell(story)
