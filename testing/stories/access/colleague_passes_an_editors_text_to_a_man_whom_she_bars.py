"""Only Cy, an editor, has heard that Ann removed Mal, and her disk loses that, with her word of it. She runs `accept-loss` without `--readmit`, so Mal stays barred on her laptop.
Her new text goes to Ben, who is told of no bar and passes it to Mal. With CONTROL=1 the disk spoils nothing.

Promises: 13, 89.
Right result: Mal gets nothing new.
Cause: word of a lost removal has no proof, so only an admin's binds her colleagues (journal/bugs/colleague_passes_new_text_to_a_barred_man.md).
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
        assert cy.show("accept-loss", "d", "--yes").returncode == 0
    cy.type("SECRET ")
    meet(cy, ben)
    meet(mal, ben)
    if "SECRET" in mal.cat():
        yield f"Mal is barred on Cy's laptop, and through Ben he reads {mal.cat()!r}"


tell(story)
