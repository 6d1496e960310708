"""A restored home that has heard every colleague waits for a key that was replaced.

Since Ann's backup, Ben has replaced Cy's lost key. She restores it, and both her colleagues sync with her. She still sends them nothing, while `status` says
that she waits to hear from two colleagues. Before the removed were waited for, she sent her work.
With CONTROL=1 Cy keeps her key.

Promises: 8, 29, 91.
Right result: her work reaches them.
Cause: tideline-sync listening.rs, `is_silenced` awaits the lost key, which will never speak, and the new one speaks only for Ben.
Fails with: has heard both her colleagues, and sends them nothing
Known issue: Waiting for a person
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
    ann.show("status", "d")
    if "NEW" not in ben.cat():
        yield "Ann's laptop has heard both her colleagues, and sends them nothing"


tell(story)
