"""Ann and Ben share a dossier with no hub. Cy was once given a role, and never joined. Ann's home is copied to a new disk. For all that it
knows, Cy joined after the backup and holds Ben's removal. With CONTROL=1 there is no Cy.

Promises: 8 (connected peers converge in ten seconds), 29, 91.
Limit: docs/LIMITS.md, "A restored home waits for a second member".
Right result: she is told whom it waits for. Once she says that Ben is still a member, the two converge.
"""
from office import *
from acts import api
from disks import back_up, restore


def story():
    ann, ben = founder("Ann"), Peer("Ben")
    ann.invite(ben)
    if FAULT:
        ann.grant(Peer("Cy"))
    ben.up()
    ann.ask("sync", "d", "--with", ben.address)
    ann.stop()
    restore(ann, back_up(ann))
    ann.up()
    ann.type("NEW ")
    ben.type("his", "notes")
    assert until(lambda: ann.cat("notes") == "his", 20)
    if FAULT:
        listening = ann.ask("status", "d")["listening"]
        if "NEW" in ben.cat() or [it["key"] for it in listening["heard"]] != [ben.key] or len(listening["unheard"]) != 1:
            yield f"Ben reads {ben.cat()!r}, while Ann is told {listening}"
        api(ann, "dossiers/d/still-a-member", {"who": ben.key})
    if not agree(ann, ben, within_s=15):
        ben.show("sync", "d", "--with", ann.address)
        yield "two connected members have not converged after 15 s"


tell(story)
