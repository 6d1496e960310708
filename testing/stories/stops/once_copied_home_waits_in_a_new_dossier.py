"""Ben's home was once copied to a new laptop. Later Ann founds a dossier, invites him and closes her lid, so her ticket brings his copy from Cy.
`join` says only that the copy is complete, but nothing that Ben writes reaches Cy, to whom he is connected. A first copy from a bundle does the same.
With CONTROL=1 his home was never copied.

Promises: 8.
Right result: the two agree, since Ben has never had another copy of this dossier.
Cause: store anchor.rs writes `first-folder` only once, so `is_copy` holds for ever, and sync rollback.rs `complete_from_source` takes every first copy for a restored one.
"""
from office import *
from disks import back_up, restore


def story():
    ben, cy = Peer("Ben"), Peer("Cy")
    if FAULT:
        restore(ben, back_up(ben))
    ben.up()
    cy.up()
    ann = founder("Ann")
    ann.invite(cy)
    ticket = ann.grant(ben)
    assert agree(ann, cy)
    ann.stop()
    ben.ask("join", ticket)
    ben.type("NEW ")
    if not agree(ben, cy):
        ben.show("status", "d")
        yield "Ben's home keeps his work from Cy, in a dossier that is newer than the copying"


tell(story)
