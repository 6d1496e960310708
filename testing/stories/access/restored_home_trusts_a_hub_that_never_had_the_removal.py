"""Ann removes Mal, and gives that to Cy on a stick. Before either has visited the hub, her home is restored from an earlier backup. One visit
ends her listening, as it must where nobody was removed. With CONTROL=1 both have visited the hub first.

Promises: 13, 29 (restoring an old copy is safe), 91.
Limit: docs/LIMITS.md, "A restored home hears only those who lack a removal".
Right result: Mal gets nothing that Ann writes after a visit at which the hub had his removal.
"""
from office import *
from hubs import *
from disks import back_up, carry, restore


def story():
    ann, mal, cy = office([Hub()], "Mal", "Cy")
    backup = back_up(ann)
    assert ann.ask("revoke", "d", mal.key)["removal"] == "final"
    carry(ann, cy)
    if not FAULT:
        ann.ask("sync", "d")
        cy.ask("sync", "d")
    restore(ann, backup)
    ann.show("sync", "d")
    if "listening" in ann.ask("status", "d"):
        yield "a hub that has lost nothing did not end the wait"
    if FAULT:
        cy.ask("sync", "d")
        ann.ask("sync", "d")
    ann.type("SECRET ")
    ann.ask("sync", "d")
    visit(mal)
    visit(cy)
    if "SECRET" in mal.cat() or "SECRET" not in cy.cat():
        yield f"the hub has Mal's removal. He collects {mal.cat()!r}, and Cy {cy.cat()!r}"


tell(story)
