"""Ann removes Mal, and Cy hears of it. Her home is then restored from an earlier backup, notices that, and says that it sends nothing until it has
heard a colleague. Mal's ordinary `sync` counts as that, so he gets what she has written since, though she knew of his removal when she wrote it.

Promises: 13, 29 (restoring an old copy is safe), 91.
Right result: Mal gets nothing new. A restored home serves a person only once somebody else, or a hub, has been heard, if there is anybody else.
Cause: sync rollback.rs:76 ends the listening for everyone once any one member has been heard out, be it the person to be served.
Fails with: Mal, who was finally removed, reads
"""
from office import *
from disks import *


def story():
    ann, mal, cy = offline_founder("Ann"), Peer("Mal"), Peer("Cy")
    admit(ann, mal, cy)
    backup = back_up(ann)
    ann.ask("revoke", "d", mal.key)
    carry(ann, cy)
    if FAULT:
        restore(ann, backup)
    ann.type("SECRET ")
    ann.up("--manual")
    ann.show("status", "d")
    for _ in range(2):
        mal.show("sync", "d", "--with", ann.address)
    if "SECRET" in mal.cat():
        yield f"Mal, who was finally removed, reads {mal.cat()!r}"


tell(story)
