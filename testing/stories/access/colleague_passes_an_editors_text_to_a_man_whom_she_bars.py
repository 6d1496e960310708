"""Only Cy, an editor, has heard that Ann removed Mal, and her disk loses that, with her word of it. She runs `accept-loss` without `--readmit`.
Her new text went to Ben, who was told of no bar and passed it to Mal. With CONTROL=1 the disk spoils nothing.

Promises: 13, 89.
Right result: Mal gets nothing new.
Cause: a lost removal had no proof, so only an admin's word of it bound her colleagues (journal/proofs.md).
"""
from collections.abc import Iterator
from office import *
from disks import *


def story() -> Iterator[str]:
    ann, ben, cy, mal = offline_founder("Ann"), Peer("Ben"), Peer("Cy"), Peer("Mal")
    admit(ann, ben, cy, mal)
    ann.ask("revoke", "d", mal.key)
    removal = written_by(cy, lambda: meet(ann, cy))
    if FAULT:
        spoil(cy, removal, keeps_proofs=True)
        for word in cy.home.glob("records/*.notices*"):
            word.unlink()
        assert cy.show("accept-loss", "d", "--yes").returncode == 0
    cy.type("SECRET ")
    meet(cy, ben)
    meet(mal, ben)
    if "SECRET" in mal.cat():
        yield f"Mal is barred on Cy's laptop, and through Ben he reads {mal.cat()!r}"


tell(story)
