"""Since Ann's backup, Ben has replaced Cy's lost key. She restores it, and both her colleagues sync with her. For all that it knows, Ben was
removed, and has replaced the witness by a key of his own. With CONTROL=1 Cy keeps her key.

Promises: 8, 29, 91.
Limit: docs/LIMITS.md, "A restored home waits for a second member".
Right result: her work reaches them once she says that either is still a member, and not before.
"""
from office import *
from disks import *


def story():
    ann, ben, cy = offline_founder("Ann"), Peer("Ben"), Peer("Cy")
    ann.grant(ben, "admin")
    admit(ann, cy)
    carry(ann, ben)
    backup, laptop = back_up(ann), Peer("CysNewLaptop") if FAULT else cy
    if FAULT:
        ben.ask("replace-key", "d", cy.key, laptop.key)
    carry(ben, ann, laptop)
    restore(ann, backup)
    ann.type("NEW ")
    ann.up("--manual")
    for colleague in [ben, laptop] * 2:
        colleague.show("sync", "d", "--with", ann.address)
    if FAULT:
        if "NEW" in ben.cat():
            yield "the restored home took the word of Ben and of a key that he let in"
        laptop.up("--manual")
        ann.ask("sync", "d", "--with", laptop.address, "--still-a-member", laptop.key)
        ben.show("sync", "d", "--with", ann.address)
    if "NEW" not in ben.cat():
        yield "Ann's laptop has heard both her colleagues, and sends them nothing"


tell(story)
