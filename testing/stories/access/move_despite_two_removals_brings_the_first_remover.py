"""Mal removes Ann and excludes her words. His ally Max seats her again, and removes her a second time. She escapes with `move --despite-removal`.
Mal comes along as an admin, and her words stay behind. With CONTROL=1 she is removed only once.

Promises: 30, 86.
Right result: nobody who removed her comes along, and the new dossier has her words.
Cause: the move undoes only her last removal (journal/bugs/removing_the_mover_prevents_a_move.md).
"""
from office import *
from disks import admit, carry, offline_founder
from acts import role


def story():
    mal, ally, ann = offline_founder("Mal"), Peer("Max"), Peer("Ann")
    admit(mal, ally, ann, role="admin")
    words = ann.type("Ann's words. ")
    carry(ann, mal)
    mal.ask("revoke", "d", ann.key, "--since", words)
    if FAULT:
        carry(mal, ally)
        ally.grant(ann, "admin")
        ally.ask("revoke", "d", ann.key)
        carry(ally, mal)
    carry(mal, ann)
    new = ann.ask("move", "d", "--despite-removal")["dossier"]
    if role(ann, mal, new):
        yield f"Mal, who removed Ann first, comes along as {role(ann, mal, new)}"
    if "Ann's words" not in ann.cat(dossier=new):
        yield "her words stay behind"


tell(story)
