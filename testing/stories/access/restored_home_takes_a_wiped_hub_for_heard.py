"""Ann removes Mal, and Cy collects that. Her home is restored from an earlier backup, and the hub has lost its parcels. One visit to the empty hub ends
her listening, so she leaves her new text there for Mal, who collects it. The two never meet.

Promises: 13, 23 (a wiped hub costs only time), 29, 91.
Right result: Mal gets nothing new. A hub that no longer has what the backup knew it to have does not count as heard.
Cause: sync rollback.rs:55 ends the listening after any hub has been read, whatever that hub has lost.
Fails with: Mal, who was finally removed, collects
"""
from office import *
from hubs import *
from disks import back_up, restore


def story():
    hub = Hub()
    ann, mal, cy = office([hub], "Mal", "Cy")
    backup = back_up(ann)
    ann.ask("revoke", "d", mal.key)
    visit(ann, cy)
    assert mal.key in cy.ask("members", "d")["removed"]
    restore(ann, backup)
    if FAULT:
        hub.stop()
        for file in hub.home.glob("mailboxes.db*"):
            file.unlink()
        hub.up()
    ann.show("sync", "d")
    ann.type("SECRET ")
    ann.show("sync", "d")
    visit(mal)
    if "SECRET" in mal.cat():
        yield f"Mal, who was finally removed, collects {mal.cat()!r}"


tell(story)
