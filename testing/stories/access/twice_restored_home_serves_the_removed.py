"""Ben's home was once copied to a new laptop, and he backs it up there. Later Ann founds a dossier, in which he hears that Cy is removed.
His disk dies. He restores the backup, which is older than the dossier, reads last night's bundle, and writes.
With CONTROL=1 his home had never been copied before.

Promises: 91, 13, 29.
Right result: Cy is sent nothing. A dossier is new to a home only if it was founded after the latest restoring.
Cause: none. It guards the fix to `stops/once_copied_home_waits_in_a_new_dossier`.
"""
from office import *
from disks import admit, back_up, carry, meet, offline_founder, restore


def story():
    ben, cy = Peer("Ben"), Peer("Cy")
    if FAULT:
        restore(ben, first := back_up(ben))
        shutil.rmtree(first)
    ben.ask("new", "notes")
    backup, last_night = back_up(ben), PLACE / "nightly.bundle"
    ann = offline_founder("Ann")
    admit(ann, ben, cy)
    ben.ask("bundle", "write", "d", last_night)
    ann.ask("revoke", "d", cy.key)
    carry(ann, ben)

    restore(ben, backup)
    ben.ask("bundle", "read", last_night)
    ben.type("The source is Kim. ")
    meet(cy, ben)
    if "Kim" in cy.cat():
        yield "the removed Cy reads what Ben wrote on a restored home that had heard nobody else"


tell(story)
