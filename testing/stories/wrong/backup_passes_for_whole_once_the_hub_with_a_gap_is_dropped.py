"""Ann's parcel reaches only one of two hubs, and expires there, so the archive's backup fails. Ben, who lacks it too, drops that hub.
Backups then pass for whole without Ann's work, from the archive and from a colleague's copy that was restored from that backup.
With CONTROL=1 the hub stays listed.

Promises: 27 and 76. The wait ends when the work comes, its author is removed, or the user accepts the loss.
Right: backups fail until one of those.
Cause: a gap at a hub that was left behind was ignored. Node dossier/gaps.rs now keeps it with the dossier.
"""
from office import *
from hubs import Hub, days_pass, office, visit
from upkeep import nightly


def story():
    old, other = Hub("old"), Hub("other")
    ann, ben, archive, cy = office([old, other], "Ben", "Archive", "Cy")
    ann.grant(ben, "admin")
    visit(*2 * [ann, ben, archive, cy])
    other.stop()
    ann.type("late ")
    visit(ann)
    other.up()
    days_pass(31, old, other)
    visit(archive)
    file, has_passed, _ = nightly(archive, "monday.bundle")
    assert not has_passed
    for folder in "dossiers", "records":
        shutil.rmtree(cy.home / folder)
    cy.ask("bundle", "read", file)

    if FAULT:
        ben.ask("hubs", "d", "--remove", old.address)
    visit(*3 * [ben, archive, cy])
    for peer in archive, cy:
        assert peer.cat() == "start"
        if nightly(peer, f"{peer.name}.bundle")[1]:
            yield f"{peer.name}'s backup passes for whole without Ann's work"


tell(story)
