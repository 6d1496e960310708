"""Ann leaves her removal of Mal at the hub, and she and Ben are then away for 40 days. The other parcels of that time expire.
Ben comes back first, and leaves his new work there. With CONTROL=1 they are away for 20 days.

Promise: a removed person is sent nothing new by anyone who has visited the hub since the removal was left there.
Right result: Mal does not get the text.
Needs: cc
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
