"""Only Cy, an editor, has heard that Ann removed the admin Mal. Her disk loses that and her word of it, and she accepts the loss. Mal lets in a puppet, whom Cy bars too.
Ben, who knows of none of this, removes Mal, and Cy then served the puppet. With CONTROL=1 the disk spoils nothing.

Promises: 13, 89.
Right result: The puppet gets nothing new.
Cause: Cy's laptop had only a bar, which any admin's removal of Mal ended (journal/proofs.md).
"""
from collections.abc import Iterator
from office import *
from disks import *


def story() -> Iterator[str]:
    ann, ben, cy, mal, puppet = offline_founder("Ann"), Peer("Ben"), Peer("Cy"), Peer("Mal"), Peer("Puppet")
    ann.grant(cy)
    admit(ann, ben, mal, role="admin")
    carry(ann, cy)
    ann.ask("revoke", "d", mal.key)
    removal = written_by(cy, lambda: meet(ann, cy))
    if FAULT:
        spoil(cy, removal, keeps_proofs=True)
        for word in cy.home.glob("records/*.notices*"):
            word.unlink()
        assert cy.show("accept-loss", "d", "--yes").returncode == 0
    admit(mal, puppet)
    carry(mal, ben, cy)
    ben.ask("revoke", "d", mal.key)
    carry(ben, cy)
    cy.type("SECRET ")
    meet(puppet, cy)
    if "SECRET" in puppet.cat():
        yield "after Ben's removal of Mal, Cy serves his puppet"


tell(story)
