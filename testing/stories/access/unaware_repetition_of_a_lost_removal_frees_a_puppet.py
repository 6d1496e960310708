"""Only Cy, an editor, has heard that Ann removed the admin Mal. Her disk loses that and her word of it, and she accepts the loss. Mal lets in a puppet, whom Cy bars too.
Ben, who knows of none of this, removes Mal, and Cy serves the puppet. With CONTROL=1 the disk spoils nothing.

Promises: 13, 89.
Right result: Cy's laptop bars the puppet until an admin has kept her by name.
Cause: only Cy's laptop knows of the bar, so it cannot tell whether an admin was asked about the puppet (sync bars.rs `is_back`).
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
        spoil(cy, removal)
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
