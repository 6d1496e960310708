"""A laptop serves someone whose removal waits at a sound hub, if an editor who joined since its last visit carried the removal there.

Ann invites Cat by the hub. Away from the internet, she removes Mal and syncs with Cat, whose `sync` then says that all is left at the hub.
Ben writes, and starts his peer. The hub, 200 ms away, answers that nothing urgent is waiting, so he serves Mal before he has read the mailbox.
With CONTROL=1 Ben has visited once since Cat's grant.

Promise: 118 (on a new network, hubs are asked for removals before anyone is served).
Right result: Mal does not get Ben's text, and Ann does.
Cause: the hub raises Ben's alarm only for posters whom he knew at his last visit (hub mailbox/alarms.rs:26-30), and only grants of admin are
posted as urgent (mailbox announcing.rs:35-40). Yet Cat's notice counts as having told him (reach.rs:160), so no colleague posts it again.
Needs: root, unshare, nsenter, ip, nft
"""
from wires import *
from office import *


def story():
    hub = HubMachine().up()
    ann, ben, cat, mal = map(Laptop, ["Ann", "Ben", "Cat", "Mal"])
    share(ann, ben, mal, hubs=[hub])
    ben.up()
    mal.up("--manual")
    ben.ask("sync", "d", "--with", mal.address)
    time.sleep(2)
    ben.stop()

    ticket = ann.grant(cat)
    ann.ask("sync", "d")
    cat.ask("join", ticket)
    if not FAULT:
        ben.ask("sync", "d")
    ann.ask("revoke", "d", "Mal")
    cat.up("--manual")
    ann.ask("sync", "d", "--with", cat.address)
    cat.stop()
    assert "and left your work there" in cat.show("sync", "d").stdout
    ben.type("Secret. ")

    # Mal's peer is manual, and so has not heard.
    hub.machine.shape(100, 100, 200)
    ben.up()
    if has_leaked(ann, ben, mal):
        yield "Ben's peer gave Mal his new text, though Cat had left the removal at a hub that answered at once"


tell(story)
