"""A restored home serves the removed if its other colleague joined after the backup.

Ann invites Ben, and her home is backed up before he joins. She then removes Mal, and Ben hears of it. Once she restores the backup, Mal's ordinary
`sync` alone ends her listening, and he reads what she has written since. Before invitees were excused, she waited for Ben.
With CONTROL=1 Ben joins before the backup.

Promises: 13, 29 (restoring an old copy is safe), 91.
Right result: Mal gets nothing new.
Cause: tideline-sync listening.rs, `excuse_absentees` judges by the backup whether an invitee ever joined, and so leaves the removed as the only witness.
"""
from office import *
from disks import back_up, restore


def story():
    ann, ben, mal = founder("Ann"), Peer("Ben"), Peer("Mal")
    ann.invite(mal)
    ticket = ann.grant(ben)
    if not FAULT:
        ben.ask("join", ticket)
    ann.stop()
    backup = back_up(ann)
    ann.up("--manual")
    if FAULT:
        ben.ask("join", ticket)
    assert ann.ask("revoke", "d", mal.key)["removal"] == "final"
    ben.ask("sync", "d", "--with", ann.address)
    ann.stop()
    restore(ann, backup)
    ann.type("SECRET ")
    ann.up("--manual")
    for _ in range(2):
        mal.show("sync", "d", "--with", ann.address)
    if "SECRET" in mal.cat():
        yield f"Mal, who was finally removed, reads {mal.cat()!r}"


tell(story)
