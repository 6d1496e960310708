"""The always-on reader loses its place, here because it is removed by mistake. Its copy stops there, and it knows so. Every later night's
`bundle write && verify` exits 0 and says "It holds the whole history", with no warning, while none of the new work is in it.

Promise: 27. A bundle is the whole history, and brings a dossier back.
Right: the backup of a copy that is known to have stopped does not pass for whole: one of its commands fails. The file may be kept.
Cause: tideline history/bundle.rs:42-52 and cli commands/bundles.rs:58-78 heed damage, a move and exhibits, but not the user's own removal.
Fails with: the nightly backup exits 0, and has none of the report
"""
from office import *
from upkeep import *


def story():
    ann, shelf = founder("Ann"), Peer("Shelf")
    ann.invite(shelf, "reader")
    shelf.up()
    if FAULT:
        ann.ask("revoke", "d", shelf.key)
    ann.put("report", prose(0.1))
    shelf.run("sync", "d", "--with", ann.address)
    assert ("You have been removed" in shelf.show("status", "d").stdout) == FAULT

    file, has_succeeded, _ = nightly(shelf)
    archivist = Peer("Archivist")
    archivist.run("bundle", "read", file)
    assert FAULT or has_succeeded
    if has_succeeded and archivist.cat("report") != ann.cat("report"):
        yield "the nightly backup exits 0, and has none of the report"


tell(story)
