"""Admin Gus uses his key on a desktop and a laptop (or has restored a backup). On the desktop he removes Mal and lets Cat in, and Ann has both.
The laptop, which has heard neither, is stolen, and the thief edits. Ann's `revoke Gus --since` that edit also undoes the two earlier, honest acts:
Mal, who was "removed for good", reads her new text, and Cat is out with her work. The preview does list them. b38d5bc3 undoes only the edit.
With CONTROL=1 the laptop had synced before the theft.

Promises: 17, 80, 13, 15; CLI.md: for an edit, "the grants and removals that its author signed later".
Right result: acts that arrived before the edit, from another copy of the key, stay; or some moment parts them from it.
Cause: core dossier/acts/removals.rs `without_overtaking_deeds` knows an act for another copy's only if that copy also made an edit.
"""
import copy
from office import *
from disks import *
def story():
    ann, gus, mal, cat = offline_founder("Ann"), Peer("Gus"), Peer("Mal"), Peer("Cat")
    admit(ann, mal)
    admit(ann, gus, role="admin")
    gus.type("Honest. ")
    laptop = copy.copy(gus)
    laptop.home = back_up(gus)
    gus.ask("revoke", "d", mal.key)
    gus.ask("grant", "d", cat.key, "--role", "editor")
    carry(gus, cat)
    cat.type("Cat's work", "notes")
    carry(cat, ann)
    ann.type("SECRET", "plan")
    if not FAULT:
        carry(ann, laptop)
    theft = laptop.type("FORGED ")
    carry(laptop, ann)
    assert ann.show("revoke", "d", gus.key, "--since", theft, "--yes").returncode == 0
    assert ann.cat() == "Honest. start"
    meet(mal, ann)
    if mal.cat("plan"):
        yield f"Mal, whom Gus removed before the thief's edit, is back and reads {mal.cat('plan')!r}"
    if ann.cat("notes") != "Cat's work":
        yield "Cat, whom he let in before it, is out with her work"


tell(story)
