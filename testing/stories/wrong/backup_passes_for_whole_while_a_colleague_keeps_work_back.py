"""Ann's home has been moved to a new disk, so it sends nothing until it has heard two colleagues, and she goes on writing. The always-on
reader's `sync` with her fails, and its `status` says of her that work is "to come". Yet its nightly backup exits 0 and says "It holds the
whole history", without that work. The same happens if her copy keeps work back because it has lost a removal.

Promise: 27. `verify` fails for the backup of a copy that awaits work which a sync has shown.
Right: one of the two commands fails, until her work has come.
Cause: node dossier/awaited.rs counts only the operations that a session has named, and a copy that keeps work back names none.
"""
from office import *
from disks import back_up, restore
from upkeep import Folder, nightly


def story():
    ann, ben, shelf = founder("Ann"), Peer("Ben"), Peer("Shelf")
    ann.invite(ben)
    ann.invite(shelf, "reader")
    ann.stop()
    if FAULT:
        restore(ann, back_up(ann))
    ann.type("Tuesday. ")
    ann.up()
    shelf.up()
    has_failed = shelf.show("sync", "d", "--with", ann.address).returncode != 0
    assert has_failed == FAULT
    shelf.show("status", "d")

    file, has_passed, _ = nightly(shelf)
    assert has_passed or FAULT
    archive = Folder(PLACE / "archive")
    archive.ask("bundle", "read", file)
    if has_passed and "Tuesday" not in archive.cat():
        yield "the reader's backup passes for whole without the work that it knows is to come"


tell(story)
