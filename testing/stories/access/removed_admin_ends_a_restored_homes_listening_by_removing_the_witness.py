"""Ann removes admin Mal, and Cy hears of it. Her home is restored from an earlier backup, and should hear two colleagues before it sends.
Mal removes Cy on his own laptop and syncs with her. Now there is "nobody else", so his word alone ends her listening, and he reads her new text.
With CONTROL=1 he does not remove Cy.

Promises: 13, 29, 91; OPERATING, Backups.
Right result: Mal gets nothing new. A removal that only the one witness has signed does not strike a known member off the list.
Cause: sync listening.rs `has_heard_enough` and `review_listening` await only those who are members after the caller's own revocations.
"""
from office import *
from disks import *
def story():
    ann, mal, cy = offline_founder("Ann"), Peer("Mal"), Peer("Cy")
    ann.grant(cy)
    admit(ann, mal, role="admin")
    backup = back_up(ann)
    ann.ask("revoke", "d", mal.key)
    carry(ann, cy)
    restore(ann, backup)
    if FAULT:
        mal.ask("revoke", "d", cy.key)
    ann.type("SECRET ")
    ann.up("--manual")
    for _ in range(2):
        mal.show("sync", "d", "--with", ann.address)
    if "SECRET" in mal.cat():
        yield f"Mal, who was finally removed, reads {mal.cat()!r}"
tell(story)
