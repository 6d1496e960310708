"""Ann and Ben remove each other while apart. Ann is senior, so she stays, but only Ben's act has reached the hub. Cy collects it, and
leaves his own removal of Mal. Ann writes, and starts her peer, which serves Mal before it has read the mailbox. With CONTROL=1 Ben removes nobody.

Promise: 118 (on a new network, hubs are asked for removals before anyone is served).
Right result: Mal does not get Ann's text.
Cause: Cy takes Ann for removed, and word for the removed is in no urgent post (mailbox posting.rs). So her alarm stays as it was, and she must not trust it.
Played by: `testing/stories/run access/contested_admin_misses_a_removal_at_the_hub`, since her visit could win the race even with the bug.
Needs: root, unshare, nsenter, ip, nft
"""
from wires import *
from office import *


def story():
    hub = HubMachine().up()
    ann, ben, cy, mal = map(Laptop, ["Ann", "Ben", "Cy", "Mal"])
    share(ann, ben, cy, mal, hubs=[hub])
    for admin in ben, cy:
        ann.ask("grant", "d", admin.key, "--role", "admin", "--yes")
    for peer in ann, ben, cy, mal, ann:
        peer.ask("sync", "d")
    ann.up()
    mal.up("--manual")
    ann.ask("sync", "d", "--with", mal.address)
    time.sleep(2)
    ann.stop()
    hub.machine.drop(f"ip saddr {ann.machine.ip}")
    ann.ask("revoke", "d", "Ben", "--yes")
    ann.type("Secret. ")
    cy.ask("revoke", "d", "Mal", "--yes")
    if FAULT:
        ben.ask("revoke", "d", "Ann", "--yes")
        ben.ask("sync", "d")
    cy.ask("sync", "d")
    hub.machine.drop()
    hub.machine.shape(100, 100, 400)
    ann.up()
    assert until(lambda: mal.key in ann.ask("members", "d")["removed"], 20), "Ann did not hear the hub"
    time.sleep(2)
    if "Secret" in mal.cat():
        yield "Ann's peer gave Mal her new text, though his removal was waiting for her at the hub"


tell(story)
