"""A colleague's work expires at the hub before the reader collects it. `sync` and `status` say "your copy may lack work", but the
nightly backup says "It holds the whole history", and `verify` passes it.

Promises: 27, 117. The manual: `verify` fails if the copy was "awaiting work".
Right result: the backup has that work, or one of its two commands fails until the gap is answered.
Cause: tideline history/bundle.rs `Extent::of` does not ask the mailboxes whether a gap is open.
"""
from office import *
from hubs import Hub, days_pass, office, visit
from upkeep import nightly


def story():
    hub = Hub()
    ann, shelf = office([hub], "Shelf")
    ann.type("The settlement. ")
    visit(ann)
    days_pass(31 if FAULT else 29, hub)
    time.sleep(1)
    shelf.show("sync", "d")
    assert ("may lack work" in shelf.show("status", "d").stdout) == FAULT

    file, has_succeeded, _ = nightly(shelf)
    archivist = Peer("Archivist")
    archivist.ask("bundle", "read", file)
    assert FAULT or has_succeeded
    if has_succeeded and archivist.cat() != ann.cat():
        yield "the backup passes for whole, though it lacks work and its peer says that it may"


tell(story)
