"""Ann removes Mal, and gives that to Cy on a stick. Before either has visited the hub, her home is restored from an earlier backup. One visit
ends her listening, so she leaves her new text there for Mal, who collects it. With CONTROL=1 both have visited the hub first.

Promises: 13, 29 (restoring an old copy is safe), 91.
Right result: Mal gets nothing new.
Cause: a hub that has lost nothing ends the listening, though it may never have been told (journal/gate.md).
Fails with: the hub never had Mal's removal, and he collects
Known issue: Restored homes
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
    ann.type("SECRET ")
    ann.show("sync", "d")
    visit(mal)
    if "SECRET" in mal.cat():
        yield f"the hub never had Mal's removal, and he collects {mal.cat()!r}"


tell(story)
