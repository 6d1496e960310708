"""Ben sets up the always-on reader while Ann removes him, so its grant falls too. `status` tells it "You have been removed from this
dossier. Your copy stops here", but every nightly backup still says "the whole history" and passes `verify`.

Promises: 27. The manual: `verify` fails if the copy's "owner had been removed".
Right result: one of the backup's two commands fails, as it does for a reader who is removed by name.
Cause: tideline history/bundle.rs `Extent::of` says `Stopped` only if the roster has a standing for this key, and a grant that does not stand leaves none.
"""
from office import *
from acts import board, carry
from disks import meet
from upkeep import nightly


def story():
    ann, ben = board("Ann Ben")
    shelf = Peer("Shelf")
    ben.grant(shelf, "reader")
    carry(ben, shelf)
    if FAULT:
        ann.ask("revoke", "d", ben.key)
    carry(ben, ann)
    if not FAULT:
        ann.ask("revoke", "d", shelf.key)
    ann.type("Later work. ")
    meet(shelf, ann)
    assert "You have been removed" in shelf.show("status", "d").stdout and shelf.cat() != ann.cat()

    _, has_succeeded, _ = nightly(shelf)
    if has_succeeded:
        yield "the reader knows that it is out, and its backup passes for whole"


tell(story)
