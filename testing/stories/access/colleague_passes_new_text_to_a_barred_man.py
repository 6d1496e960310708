"""Ann's disk spoils Mal's grant, and her removal of him before anyone has it. She runs `accept-loss` without `--readmit`, so Mal stays barred on her laptop.
Her new text goes to Ben, who is told of no bar and passes it to Mal. With CONTROL=1 the disk spoils nothing.

Promises: 13, 89.
Right result: Mal gets nothing new.
Cause: a bar is a record of one laptop, which no colleague hears of (journal/bugs/accept_loss_readmits_removed.md).
"""
from office import *
from disks import *


def story():
    ann, ben, mal = offline_founder("Ann"), Peer("Ben"), Peer("Mal")
    admit(ann, ben)
    grant = written_by(ann, lambda: ann.grant(mal))
    carry(ann, ben, mal)
    removal = written_by(ann, lambda: ann.ask("revoke", "d", mal.key))
    if FAULT:
        spoil(ann, grant | removal)
        assert ann.show("accept-loss", "d", "--yes").returncode == 0
    ann.type("SECRET ")
    meet(mal, ann)
    assert "SECRET" not in mal.cat(), "Ann herself served Mal"
    meet(ann, ben)
    meet(mal, ben)
    if "SECRET" in mal.cat():
        yield f"Mal is barred on Ann's laptop, and through Ben he reads {mal.cat()!r}"


tell(story)
