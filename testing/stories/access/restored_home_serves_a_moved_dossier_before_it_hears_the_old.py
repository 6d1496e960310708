"""A restored home serves a moved dossier before it has heard the old one.

Cy's removal of Mal misses Ann's move, and Ann hears of it at the hub. She restores a backup from after the move, writes, and syncs the new dossier.
That mailbox alone ends her listening, and Mal gets her text, though the same sound hub holds his removal.
With CONTROL=1 she restores nothing.

Promises: 13, 29 (restoring an old copy is safe), 87.
Right result: Mal gets nothing new.
Cause: tideline-node dossier/origin.rs, `may_lack_removal` makes the new dossier wait for the old one's listening only if the move came after the restoring.
"""
from office import *
from disks import back_up, restore
from hubs import *


def story():
    ann, mal, cy = office([Hub()], "Mal", "Cy")
    ann.grant(cy, "admin")
    visit(ann, cy)
    old, new = ann.ask("status", "d")["dossier"], ann.ask("move", "d")["dossier"]
    ann.ask("sync", new)
    mal.ask("join", ann.ask("ticket", new)["ticket"])
    backup = back_up(ann)
    assert cy.ask("revoke", old, mal.key)["removal"] == "final"
    for admin in cy, ann:
        admin.ask("sync", old)
    if FAULT:
        restore(ann, backup)
    ann.type("SECRET ", dossier=new)
    for member in ann, mal:
        member.show("sync", new)
    if "SECRET" in mal.cat(dossier=new):
        yield "Mal, whose removal she had heard of, reads Ann's new text"


tell(story)
