"""Ann removes Mal, and Cy collects that. Her laptop and the office hub are then lost together. She restores an earlier backup and lists a new hub.
One visit to that empty hub ends her listening, as if it had "lost nothing", and Mal's ordinary `sync --with` gets her new text.
With CONTROL=1 she lists no new hub.

Promises: 13, 29, 91.
Right result: Mal gets nothing new. A mailbox that the backup never read is worth no more than a wiped one.
Cause: mailbox testimony.rs `conclude` ends the listening at any hub that is not known to have lost a disk.
"""
from office import *
from hubs import *
from disks import back_up, meet, restore


def story():
    hub = Hub()
    ann, mal, cy = office([hub], "Mal", "Cy")
    backup = back_up(ann)
    ann.ask("revoke", "d", mal.key)
    visit(ann, cy)
    assert mal.key in cy.ask("members", "d")["removed"]
    hub.stop()
    restore(ann, backup)
    if FAULT:
        ann.ask("hubs", "d", "--add", Hub("new hub").address)
    ann.type("SECRET ")
    ann.show("sync", "d")
    meet(mal, ann)
    if "SECRET" in mal.cat():
        yield f"Mal, who was finally removed, reads {mal.cat()!r}"


tell(story)
