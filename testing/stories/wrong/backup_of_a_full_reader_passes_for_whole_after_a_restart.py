"""The always-on reader's disk is full, so it turns away a report that waits at the hub, and says so. Its peer is then restarted. Its nightly backup
goes to another disk, says "the whole history" and passes `verify`, without the report. With no peer running, the same follows any failed `sync`.
With CONTROL=1 the peer is not restarted, and the backup fails.

Promises: 27. The manual: "`verify` fails if the bundle says that it lacks work: the copy was damaged, half received or awaiting work".
Right result: the backup has the report, or one of its two commands fails.
Cause: the mailbox's shortage, like node dossier/awaited.rs, is saved in a record that has no room in reserve, so it ends with the process.

"""
from office import *
from disks import admit, fill, offline_founder, peer_on_disk
from hubs import Hub, visit
from upkeep import nightly


def story():
    ann, shelf = offline_founder("Ann", "--hub", Hub().address), peer_on_disk("Shelf", 32)
    admit(ann, shelf, role="reader")
    visit(ann, shelf)
    shelf.up("--manual")
    fill(shelf)
    ann.put("report", prose(0.5))
    ann.ask("sync", "d")
    assert "make room" in shelf.show("sync", "d").stderr
    if FAULT:
        shelf.stop()
        shelf.up("--manual")
    if nightly(shelf)[1] and shelf.cat("report") != ann.cat("report"):
        yield "the backup passes for whole without the report that its peer turned away"


tell(story)
