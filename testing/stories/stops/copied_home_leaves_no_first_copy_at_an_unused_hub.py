"""A copied home leaves no first copy at a hub that nobody has used yet.

Ann founds a dossier with a hub and invites two people. Before she syncs, her home is copied to a new disk. She then leaves nothing at the hub until they
have posted there, and they cannot join until she has. Before an unused hub was doubted, they joined.
With CONTROL=1 her home is not copied.

Promises: 23, 29, 119 (a newcomer can join from a mailbox alone).
Right result: Ben joins.
Cause: tideline-mailbox testimony.rs, `conclude` takes an unused mailbox for a lost disk, though nobody else has ever held the dossier.
"""
from office import *
from disks import back_up, offline_founder, restore
from hubs import Hub


def story():
    ann, ben, cy = offline_founder("Ann", "--hub", Hub().address), Peer("Ben"), Peer("Cy")
    ticket = ann.grant(ben)
    ann.grant(cy)
    if FAULT:
        restore(ann, back_up(ann))
    for _ in range(2):
        ann.show("sync", "d")
    ben.show("join", ticket)
    if ben.cat() != "start":
        yield "Ben cannot join, though Ann has been to the hub twice"


tell(story)
