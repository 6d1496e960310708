"""Ann moves the dossier, and the always-on reader follows. Ben, an admin who has not heard of the move, removes the reader from the old one.
That bars it in the new one, where it is sent nothing more, and its own `status` says so. Yet each nightly backup exits 0 and says
"It holds the whole history", with none of the new work.

Promise: 27. A bundle is the whole history, and the backups of a copy whose owner is shut out fail.
Right: one of the two commands fails, as for a reader who is removed.
Cause: tideline history/bundle.rs `Extent::of` asks only the roster whether its maker is out, and not the bars.
"""
from office import *
from upkeep import Folder, nightly


def story():
    ann, ben, shelf = founder("Ann"), Peer("Ben"), Peer("Shelf")
    ann.invite(ben, "admin")
    ann.invite(shelf, "reader")
    ben.ask("sync", "d", "--with", ann.address)
    old = ann.ask("status", "d")["dossier"]
    ann.ask("move", "d")
    shelf.ask("sync", old, "--with", ann.address)
    shelf.ask("follow", old)
    shelf.up()
    assert agree(ann, shelf)

    if FAULT:
        ben.ask("revoke", old, shelf.key)
    ben.ask("sync", old, "--with", ann.address)
    assert not FAULT or until(lambda: shelf.key not in shelf.ask("members", old)["members"])
    ann.type("Tuesday. ")
    until(lambda: "Tuesday" in shelf.cat())
    shelf.show("status", "d")

    file, has_passed, _ = nightly(shelf)
    assert has_passed or FAULT
    archive = Folder(PLACE / "archive")
    archive.ask("bundle", "read", file)
    if has_passed and "Tuesday" not in archive.cat():
        yield "the barred reader's backup passes for whole without the new work"


tell(story)
