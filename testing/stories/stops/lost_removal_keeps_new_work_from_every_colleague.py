"""Ann's disk spoils her removal of Mal before anyone has it. From then on her new work reached no colleague, not even Ben, whom the removal
did not concern, until she took a step by hand. With CONTROL=1 Ben holds the removal, and gives it back.

Promises: 8, 25, 89.
Right result: Ben gets her work, and Mal does not.
Cause: with no proof Ben could not be told of the removal, and would have passed her work on (journal/proofs.md).
"""
from office import *
from disks import *


def story():
    ann, ben, mal = offline_founder("Ann"), Peer("Ben"), Peer("Mal")
    admit(ann, ben, mal)
    removal = written_by(ann, lambda: ann.ask("revoke", "d", mal.key))
    if not FAULT:
        carry(ann, ben)
    spoil(ann, removal, keeps_proofs=True)
    ann.type("NEWS ")
    meet(ann, ben)
    meet(ben, ann)
    meet(mal, ben)
    if "NEWS" in mal.cat():
        yield "Mal reads Ann's new work"
    if "NEWS" not in ben.cat():
        yield "Ann's disk lost Mal's removal, and her new work does not reach Ben"


tell(story)
