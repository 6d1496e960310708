"""Ben's home was once copied to a new laptop. Later Ann founds a dossier with three trustees, and he joins from her, by her ticket.
Cy has lost her laptop, and the other two vote her out. Ben's vote is refused until he has synced with Cy, for fear of votes that he cannot have cast.
With CONTROL=1 his home was never copied.

Promises: 29 (restoring is safe), and that a quorum can vote a trustee out.
Right result: Cy is voted out.
Cause: store anchor.rs writes `first-folder` only once, so `is_copy` holds for ever, and every first copy counts as having forgotten votes.
"""
from office import *
from disks import back_up, restore


def story():
    ann, ben, cy = Peer("Ann"), Peer("Ben"), Peer("Cy")
    if FAULT:
        restore(ben, back_up(ben))
    ben.up()
    ann.ask("new", "d", *(word for it in (ann, ben, cy) for word in ("--trustee", it.key)))
    ann.up()
    ann.invite(cy, "admin")
    ann.invite(ben, "admin")
    ann.ask("vote-out", "d", cy.key)
    assert agree(ann, ben)
    if ben.show("vote-out", "d", cy.key, "--yes").returncode:
        yield "Ben cannot vote in a dossier that is newer than the copying of his home"


tell(story)
