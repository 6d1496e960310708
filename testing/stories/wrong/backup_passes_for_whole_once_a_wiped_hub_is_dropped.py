"""Ann leaves work at one of two hubs, which loses its disk while everyone is away for a month. Nothing then names that work. Ben, who lacks it too,
drops that hub. The archive's backups passed for whole without it. With CONTROL=1 the hub stays listed.

Promises: 27 and 76.
Right result: they fail until every colleague has answered, at any hub, and then pass.
Cause: a gap at a hub that was left behind was ignored. Node dossier/gaps.rs now keeps it with the dossier.
Needs: cc
"""
from office import *
from hubs import Hub, days_pass, office, visit
from upkeep import nightly


def story():
    old, other = Hub("old"), Hub("other")
    ann, ben, archive = office([old, other], "Ben", "Archive")
    ann.grant(ben, "admin")
    visit(*2 * [ann, ben, archive])
    other.stop()
    ann.type("late ")
    visit(ann)
    old.stop()
    for file in old.home.glob("mailboxes.db*"):
        file.unlink()
    old.up()
    other.up()
    days_pass(31, old, other)
    visit(archive)
    if FAULT:
        ben.ask("hubs", "d", "--remove", old.address)
    visit(*2 * [ben, archive])
    assert archive.cat() == "start"
    if nightly(archive, "monday.bundle")[1]:
        yield "the backup passes for whole without Ann's work"
    for _ in range(2):
        days_pass(1, old, other)
        visit(ann, ben, archive)
    assert archive.cat() == "late start"
    if not nightly(archive, "tuesday.bundle")[1]:
        yield "backups still fail, with all the work"


tell(story)
