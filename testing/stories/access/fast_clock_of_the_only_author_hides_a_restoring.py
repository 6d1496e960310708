"""Ann's clock is a day fast when she founds a dossier, and only she signs anything. Ben hears of Mal's removal there, and restores an earlier backup that day.
Two days later he reads the dossier from a bundle. It passed for newer than the restoring, and sent his new text to Mal.

Promises: 13, 29, 91.
Right result: Mal gets nothing new.
Cause: a bundle's dates were trusted to show that no earlier home had held its dossier (journal/restored-homes.md).
"""
from office import *
from disks import admit, back_up, carry, meet, offline_founder, restore
from hubs import days_pass


def story():
    ben, cy, mal = Peer("Ben"), Peer("Cy"), Peer("Mal")
    backup = back_up(ben)
    days_pass(1 if FAULT else 0)
    ann = offline_founder("Ann")
    admit(ann, ben, cy, mal)
    ben.ask("bundle", "write", "d", PLACE / "nightly.bundle")
    assert ann.ask("revoke", "d", mal.key)["removal"] == "final"
    carry(ann, ben)
    os.environ["DAYS_AHEAD"] = "0"

    restore(ben, backup)
    ben.ask("id")
    days_pass(2)
    ben.ask("bundle", "read", PLACE / "nightly.bundle")
    ben.type("SECRET ")
    meet(mal, ben)
    if "SECRET" in mal.cat():
        yield "Mal, whose removal he had heard of, reads Ben's new text"


tell(story)
