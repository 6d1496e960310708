"""Ann removes Mal and Zed, and Cy hears of it. Her home is then restored from an earlier backup. Zed and Mal each run an ordinary `sync`, which
makes two members heard, and Mal gets what she has written since. With CONTROL=1 only Mal calls.

Promises: 13, 29 (restoring an old copy is safe), 91.
Right result: Mal gets nothing new.
Cause: any two members of the backup end the listening, if neither let the other in (journal/gate.md).
Fails with: two removed people called a restored home, and one of them reads
Known issue: Restored homes
"""
from office import *
from disks import *


def story():
    ann, cy, mal, zed = offline_founder("Ann"), Peer("Cy"), Peer("Mal"), Peer("Zed")
    admit(ann, cy, mal, zed)
    backup = back_up(ann)
    for who in mal, zed:
        assert ann.ask("revoke", "d", who.key)["removal"] == "final"
    carry(ann, cy)
    restore(ann, backup)
    ann.type("SECRET ")
    ann.up("--manual")
    for caller in [zed] * FAULT + [mal, mal]:
        caller.show("sync", "d", "--with", ann.address)
    if "SECRET" in mal.cat():
        yield f"two removed people called a restored home, and one of them reads {mal.cat()!r}"


tell(story)
