"""Half a copy stays half after every colleague's bundle.

Bob accepts half a first copy. He then reads a fresh bundle from Cy, and one from Ann, and so holds all that there is. His nightly backup still fails as
half a first copy. It passed before bundles were compared with the copy.
With CONTROL=1 Cy has written nothing that Ann lacks.

Promises: 27 (a bundle brings a dossier back), 92.
Right result: the backup passes.
Cause: tideline history/transfer.rs, `is_as_new_as` wants one bundle to hold all that the copy does, even what came after the half.
"""
from office import *
from disks import *
from moves import die_beyond
from upkeep import nightly


def story():
    ann, bob, cy = offline_founder("Ann"), Peer("Bob"), Peer("Cy")
    ann.grant(bob)
    ann.grant(cy)
    carry(ann, cy)
    ann.put("report", prose(6))
    ann.up("--manual")
    bob.run("join", ann.ask("ticket", "d")["ticket"], preexec_fn=die_beyond(2 << 20))
    ann.stop()
    assert bob.run("accept-loss", "d", "--half-copy", "--yes").returncode == 0
    if FAULT:
        cy.type("Cy's ")
    carry(cy, bob)
    carry(ann, bob)
    assert bob.cat("report") == ann.cat("report") and bob.cat() == cy.cat()
    if not nightly(bob)[1]:
        yield "the backup fails, though Bob holds everything"


tell(story)
