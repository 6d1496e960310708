"""Ann removes Mal, and Cy hears of it. Her whole disk is then rolled back to a snapshot. Her laptop does not notice, and serves Mal at once.
The snapshot here is the home itself, moved aside, so that every file keeps its inode and times. With CONTROL=1 it is copied back, as a backup is.

Promises: 13, 16, 29.
Right result: Mal gets nothing new.
Cause: a restored home is known only by its files' times of change, which a snapshot keeps (store records.rs).
Fails with: Ann's disk was rolled back whole, and Mal reads
Known issue: Restored homes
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
    ann.type("SECRET ")
    meet(mal, ann)
    if "SECRET" in mal.cat():
        yield f"Ann's disk was rolled back whole, and Mal reads {mal.cat()!r}"


tell(story)
