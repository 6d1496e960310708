"""A move from a copied home is called left at the hub, though nothing is left.

Ann's home is copied to a new disk, and she moves a dossier that has a sound hub. Each `sync` says that her work is left there, but nothing is, and Ben
cannot join. Only a sync of the old dossier, by its id, would end that. Before such a move was held, he joined.
Since reports about hubs were mended, `sync` says instead that the dossier has no other member, which is false too.
With CONTROL=1 her home is not copied.

Promises: 22 (left at a hub means that every other member can collect it), 29.
Right result: Ben joins, or `sync` says that the work is held back.
Cause: tideline-node dossier/origin.rs, the hold bars every member of the new dossier, and the barred are not counted among those who cannot collect.
"""
from office import *
from disks import back_up, restore
from hubs import *


def story():
    ann, ben, _ = office([Hub()], "Ben", "Cy")
    if FAULT:
        restore(ann, back_up(ann))
    new = ann.ask("move", "d")["dossier"]
    ann.type("NEW ")
    visit(ann)
    said = ann.show("sync", "d").stdout
    hides_the_hold = "and left your work there." in said or "has no other member" in said
    ben.show("join", ann.ask("ticket", new)["ticket"])
    has_come = "NEW" in ben.cat(dossier=new)
    assert FAULT or has_come
    if hides_the_hold and not has_come:
        yield "Ann's sync says nothing of holding her work back, but Ben cannot collect it"


tell(story)
