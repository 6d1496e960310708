"""Ann removes Mal and Zed, and Cy hears of it. Her home is then restored from an earlier backup. Zed and Mal each run an ordinary `sync`, which
makes two members heard. With CONTROL=1 neither was removed, and her laptop sees just the same.

Promises: 13, 29 (restoring an old copy is safe), 91.
Limit: docs/LIMITS.md, "A restored home hears only those who lack a removal".
Right result: one caller gets nothing, and two end the wait. Once Cy has been heard, the removed get nothing newer.
"""
from office import *
from disks import *


def story():
    ann, cy, mal, zed = offline_founder("Ann"), Peer("Cy"), Peer("Mal"), Peer("Zed")
    admit(ann, cy, mal, zed)
    backup = back_up(ann)
    for who in [mal, zed] * FAULT:
        assert ann.ask("revoke", "d", who.key)["removal"] == "final"
    carry(ann, cy)
    restore(ann, backup)
    ann.type("SECRET ")
    ann.up("--manual")
    for caller in mal, mal:
        caller.show("sync", "d", "--with", ann.address)
    if "SECRET" in mal.cat():
        yield "one caller's word was enough for a restored home"
    zed.show("sync", "d", "--with", ann.address)
    if "listening" in ann.ask("status", "d"):
        yield "two members have called, and the restored home still waits"
    cy.ask("sync", "d", "--with", ann.address)
    ann.type("LATER ")
    mal.show("sync", "d", "--with", ann.address)
    if ("LATER" in mal.cat()) == bool(FAULT):
        yield f"after Cy has called, Mal reads {mal.cat()!r}"


tell(story)
