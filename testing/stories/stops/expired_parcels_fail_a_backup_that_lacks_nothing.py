"""Ann leaves an edit at the hub, and also hands it to the archive by a bundle. Her parcel expires unread, and nobody else comes. The archive's backups failed,
though it lacked nothing. With CONTROL=1 it visits before the month is over.

Promises: 27 and 117.
Right result: they pass.
Cause: nothing said what an expired parcel had held. Its poster's slip now does.
Needs: cc
"""
from office import *
from acts import carry
from hubs import Hub, days_pass, office, visit
from upkeep import nightly


def story():
    hub = Hub()
    ann, _, archive = office([hub], "Ben", "Archive")
    ann.type("late ")
    visit(ann)
    carry(ann, archive)
    days_pass(31 if FAULT else 29, hub)
    visit(archive)
    assert archive.cat() == "late start"
    if not nightly(archive)[1]:
        yield "the backup fails, with all the work"


tell(story)
