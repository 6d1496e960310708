"""A damaged copy reads past a removal at the hub, and then serves the removed person who mends it.

The dossier is forty days old, so its first parcels have expired. Ann's removal of Dee is left at the hub, and Ben has unsent notes. His disk spoils the
first block. His peer starts and visits the hub, but cannot use the removal yet. Dee, who keeps away from the hub, calls and mends his copy. He sends her
the notes, and his later visits do not go back for the removal. With CONTROL=1 nothing is spoilt.

Promises: 118 (hubs are asked for removals before anyone is served), 22, 89.
Right result: he reads the mailbox again once he is mended, and Dee gets nothing new.
Cause: a member's word of a removal that could not be used was forgotten. Mailbox unheeded.rs now keeps it until its past has come.

Needs: root, unshare, nsenter, ip, nft, cc
"""
from wires import *
from office import *
from disks import admit, log_of, rows, spoil
from hubs import days_pass, sync_says_left, visit


def story():
    hub = HubMachine().up()
    ann, ben, dee = map(Laptop, ["Ann", "Ben", "Dee"])
    ann.ask("new", "d", "--hub", hub.address)
    ann.type("start")
    admit(ann, ben, dee)
    founding = rows(log_of(ben))
    ann.put("report", prose(0.1))
    visit(ann, ben, dee, ann)
    for _ in range(2):
        days_pass(20, hub)
        visit(*2 * [ann, ben, dee])
    hub.machine.drop(f"ip saddr {dee.machine.ip}")
    ben.put("notes", "The source is Kim.")
    ann.ask("revoke", "d", dee.key)
    assert sync_says_left(ann)
    if FAULT:
        spoil(ben, founding)
    ben.up()
    time.sleep(5)
    dee.show("sync", "d", "--with", ben.address)
    if until(lambda: "Kim" in dee.cat("notes"), 3):
        yield "Dee reads Ben's notes, though her removal was waiting at the hub"
    ben.show("sync", "d")
    if dee.key not in ben.ask("members", "d")["removed"]:
        yield "a later visit does not bring him the removal"


tell(story)
