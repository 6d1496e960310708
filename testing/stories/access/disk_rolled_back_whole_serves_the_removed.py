"""Ann removes Mal, and Cy hears of it. Her whole disk is then rolled back to a snapshot, which her laptop cannot tell from being switched off and on.
The snapshot here is the home itself, moved aside, so that every file keeps its inode and times. With CONTROL=1 it is copied back, as a backup is.

Promises: 13, 16, 29.
Limit: docs/LIMITS.md, "A disk is rolled back with no trace".
Right result: only the copy is known for one. Either way, once Cy has been heard, Mal gets nothing new.
"""
from office import *
from disks import *


def story():
    ann, mal, cy = offline_founder("Ann"), Peer("Mal"), Peer("Cy")
    admit(ann, mal, cy)
    snapshot = ann.home.rename(PLACE / "snapshot")
    shutil.copytree(snapshot, ann.home)
    assert ann.ask("revoke", "d", mal.key)["removal"] == "final"
    carry(ann, cy)
    shutil.rmtree(ann.home)
    if FAULT:
        snapshot.rename(ann.home)
    else:
        shutil.copytree(snapshot, ann.home)
    if ("listening" in ann.ask("status", "d")) == bool(FAULT):
        yield "a home that shows no trace of a restoring waits, or a copy does not"
    ann.type("SECRET ")
    meet(cy, ann)
    meet(mal, ann)
    if "SECRET" in mal.cat() or "SECRET" not in cy.cat():
        yield f"Cy has brought the removal back. Mal reads {mal.cat()!r}, and Cy {cy.cat()!r}"


tell(story)
