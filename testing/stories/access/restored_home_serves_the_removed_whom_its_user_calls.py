"""Ann removes Mal, and Ben and Cy hear of it. Ben's home is restored from an earlier backup. To catch up he runs `sync --with` Mal, whom it lists
as a member again. That one call ends the listening, and gives Mal what Ben has written since. With CONTROL=1 he calls Cy first.

Promises: 13, 29 (restoring an old copy is safe), 91.
Right result: Mal gets nothing new. His own word does not show that he is still a member.
Cause: whoever is named in `sync --with` is enough to end a restored home's listening (journal/gate.md).
"""
from office import *
from disks import *


def story():
    ann, ben, cy, mal = offline_founder("Ann"), Peer("Ben"), Peer("Cy"), Peer("Mal")
    admit(ann, ben, cy, mal)
    backup = back_up(ben)
    assert ann.ask("revoke", "d", mal.key)["removal"] == "final"
    carry(ann, ben, cy)
    restore(ben, backup)
    ben.type("SECRET ")
    if not FAULT:
        meet(ben, cy)
    meet(ben, mal)
    if "SECRET" in mal.cat():
        yield f"a restored home called Mal, whose removal it had forgotten, and he reads {mal.cat()!r}"


tell(story)
