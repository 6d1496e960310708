"""The reader finishes a sync with Dee. She is removed, her long work is set aside, and she is let back in. After a restart the reader's
backups fail, for work that it holds. With CONTROL=1 she stays out.

Promise: 27.
Right: they pass.
Cause: node dossier/awaited.rs left the names of work that had come in its record.
"""
from office import *
from disks import admit, carry, offline_founder
from upkeep import nightly


def story():
    ann, dee, shelf = offline_founder("Ann"), Peer("Dee"), Peer("Shelf")
    admit(ann, dee)
    admit(ann, shelf, role="reader")
    dee.put("draft", prose(7))
    shelf.up("--manual")
    dee.ask("sync", "d", "--with", shelf.address)
    shelf.stop()
    dee.put("sequel", prose(0.3))
    carry(dee, shelf)
    ann.ask("revoke", "d", dee.key)
    if FAULT:
        ann.grant(dee)
    carry(ann, shelf)
    shelf.up("--manual")
    assert until(lambda: list(shelf.home.glob("dossiers/*set-aside.db")), 60)
    shelf.stop()
    if not nightly(shelf)[1]:
        yield "the backup fails, though the reader holds all"


tell(story)
