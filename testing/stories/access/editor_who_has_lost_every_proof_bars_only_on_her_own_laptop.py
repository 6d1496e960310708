"""Only Cy, an editor, has heard that Ann removed Mal. Her disk loses that, with her word of it and both proofs. Colleagues cannot tell her
bar from one that she has invented. With CONTROL=1 the disk spoils nothing.

Promises: 13, 89.
Limit: docs/LIMITS.md, "Every proof of a removal is lost".
Right result: she sends nothing new until she accepts the loss, and then none to Mal. Once Ben has heard Ann, nor does he.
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
        spoil(cy, removal)
        for word in cy.home.glob("records/*.notices*"):
            word.unlink()
    cy.type("SECRET ")
    if FAULT:
        meet(cy, ben)
        if "SECRET" in ben.cat():
            yield "Cy's new text reached Ben, who cannot be told of the removal, before she had accepted that"
        assert cy.show("accept-loss", "d", "--yes").returncode == 0
    meet(mal, cy)
    meet(cy, ben)
    meet(ann, ben)
    meet(mal, ben)
    if "SECRET" in mal.cat() or "SECRET" not in ben.cat():
        yield f"Mal reads {mal.cat()!r}, and Ben {ben.cat()!r}"


tell(story)
