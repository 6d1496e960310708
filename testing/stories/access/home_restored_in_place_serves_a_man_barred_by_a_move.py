"""Cy's removal of Mal misses Ann's move. Ben, an editor, hears of it, and bars Mal in the new dossier. He then copies an earlier backup over
his home with `cp -a`. Only the old dossier notices that it is restored. He writes in the new one, and sends that to Mal, the first to call.
With CONTROL=1 he deletes the home before he copies the backup back.

Promise: 13, 29, 87 and 91. A restored home notices that it is a copy, and sends nothing until it has heard two members.
Right: Mal gets nothing new.
Cause: node dossier/open.rs renews a dossier's anchor only when its own permissions change, and not when it comes to bar somebody. And
origin.rs `may_lack_removal` makes it wait for the old dossier's listening only if the move came after the restoring.
"""
from office import *
from disks import carry, meet


def story():
    ann, ben, cy, mal = founder("Ann"), Peer("Ben"), Peer("Cy"), Peer("Mal")
    ann.invite(ben)
    ann.invite(mal)
    ann.invite(cy, "admin")
    old = ann.ask("status", "d")["dossier"]
    ann.ask("move", "d")
    for member in ben, mal:
        member.ask("sync", old, "--with", ann.address)
        member.ask("follow", old)
    ann.stop()
    ben.type("Early. ")
    subprocess.run(["cp", "-a", ben.home, PLACE / "backup"], check=True)
    assert cy.ask("revoke", old, mal.key)["removal"] == "final"
    carry(cy, ben, dossier=old)
    assert "missed the move" in ben.show("status", "d").stdout

    if not FAULT:
        shutil.rmtree(ben.home)
    subprocess.run(["cp", "-a", f"{PLACE}/backup/.", ben.home], check=True)
    ben.type("SECRET ")
    meet(mal, ben)
    if "SECRET" in mal.cat():
        yield "Mal, whose removal he had heard of, reads Ben's new text"


tell(story)
