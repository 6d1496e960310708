"""Ann and Ben share a dossier with no hub. Cy was once given a role, and never joined. Ann's home is copied to a new disk. She and Ben then stay
connected, but nothing that she writes reaches him, and his `sync --with` fails. It is the same if Cy is merely away. At b38d5bc3 they agree at once.
OPERATING owns up to this, and Ann can end it by `sync --with` in a terminal. With CONTROL=1 there is no Cy.

Promises: 8 (connected peers converge in ten seconds), 29, 91 (until it hears *a* member).
Right result: the two converge.
Cause: sync listening.rs `has_heard_enough` wants a second witness whenever the roster has a third name.
Fails with: have not converged
Known issue: Waiting for a person
"""
from office import *
from disks import back_up, restore


def story():
    ann, ben = founder("Ann"), Peer("Ben")
    ann.invite(ben)
    if FAULT:
        ann.grant(Peer("Cy"))
    ben.up()
    ann.ask("sync", "d", "--with", ben.address)
    ann.stop()
    restore(ann, back_up(ann))
    ann.up()
    ann.type("NEW ")
    ben.type("his", "notes")
    assert until(lambda: ann.cat("notes") == "his", 20)
    if not agree(ann, ben, within_s=15):
        ben.show("sync", "d", "--with", ann.address)
        yield "two connected members have not converged after 15 s"


tell(story)
