"""Mal, the only trustee, hands the trust to Ann, who removes him for good. Ben hears of it, and his home is then restored from an earlier backup.
Mal calls from a laptop that lacks the handover. His word alone ends the listening, and he gets what Ben has written since.
With CONTROL=1 the backup is from after the handover.

Promises: 13, 29 (restoring an old copy is safe), 91.
Right result: Mal gets nothing new.
Cause: a restored home believes whoever was the only trustee in its backup (journal/gate.md).
"""
from office import *
from disks import *
from acts import second_laptop


def story():
    mal, ann, ben = offline_founder("Mal"), Peer("Ann"), Peer("Ben")
    admit(mal, ann, role="admin")
    admit(mal, ben)
    at_work = second_laptop(mal)
    at_work.ask("propose", "d", "--trustee", ann.key, "--despite-restore")
    carry(at_work, ann)
    if not FAULT:
        carry(at_work, ben)
    backup = back_up(ben)
    ann.ask("vote-out", "d", mal.key)
    carry(ann, ben)
    assert mal.key in ben.ask("members", "d")["removed"]
    restore(ben, backup)
    ben.type("SECRET ")
    ben.up("--manual")
    for _ in range(2):
        mal.show("sync", "d", "--with", ben.address)
    if "SECRET" in mal.cat():
        yield f"Mal, who was once the only trustee and is removed for good, reads {mal.cat()!r}"


tell(story)
