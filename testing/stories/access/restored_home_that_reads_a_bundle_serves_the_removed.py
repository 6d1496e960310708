"""Ben copies his home before he joins this dossier, in which he at first only reads. He learns of Cy's removal, and his disk dies. He
restores the home, reads last night's bundle, and starts writing. The home does not take itself for a restored one, and Cy gets his text.

Promises: 91, 13, 29. The manual: a restored home "sends no text or exhibit until it has heard from two members, or a hub".
Right result: Cy is sent nothing, as when Ben had once typed there (the control), or brings his key back with `recover`.
Cause: node dossier/open.rs `has_lost_a_disk` asks only whether the key has signed in this dossier or came by `recover`, and not whether the home is a copy.
"""
from office import *
from disks import admit, back_up, carry, meet, offline_founder, restore


def story():
    ann, ben, cy = offline_founder("Ann"), Peer("Ben"), Peer("Cy")
    ben.ask("new", "notes")
    backup, last_night = back_up(ben), PLACE / "nightly.bundle"
    admit(ann, ben, cy)
    if not FAULT:
        ben.type("A first note. ")
    ben.ask("bundle", "write", "d", last_night)
    ann.ask("revoke", "d", cy.key)
    carry(ann, ben)
    assert cy.key not in ben.ask("members", "d")["members"]

    restore(ben, backup)
    assert "may be an old one" in ben.run("status", "notes").stdout
    ben.ask("bundle", "read", last_night)
    ben.type("The source is Kim. ")
    meet(cy, ben)
    if "Kim" in cy.cat():
        yield "the removed Cy reads what Ben wrote on a restored home that had heard nobody else"


tell(story)
