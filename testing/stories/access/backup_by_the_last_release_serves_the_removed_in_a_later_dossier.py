"""Ben has a backup of his home that 0.2.0 wrote. He upgrades, joins a dossier, and hears of Mal's removal there. He restores that backup
on a new disk, and brings the dossier back from a bundle. It does not count as restored, and sends his new text to Mal, the first to call.
With CONTROL=1 the backup is from after the upgrade.

Promises: 13, 29 and 91. A dossier that a restored home joins counts as restored.
Right: Mal gets nothing new.
Cause: store succession.rs `note_folder` takes a home with no `first-folder` for an original, though its dossiers' anchors show a copy.
"""
from office import *
from disks import admit, back_up, carry, meet, offline_founder, restore

EARLIER_HOME = Path(__file__).parents[3] / "crates/tideline-cli/tests/format-6/closed"


def story():
    shutil.copytree(EARLIER_HOME, PLACE / "Ben")
    ben = Peer("Ben")
    backup = EARLIER_HOME if FAULT else back_up(ben)
    ann, cy, mal = offline_founder("Ann"), Peer("Cy"), Peer("Mal")
    admit(ann, ben, cy, mal)
    dossier = ann.ask("status", "d")["dossier"]
    ben.ask("bundle", "write", dossier, PLACE / "nightly.bundle")
    assert ann.ask("revoke", "d", mal.key)["removal"] == "final"
    carry(ann, ben)

    restore(ben, backup)
    ben.ask("bundle", "read", PLACE / "nightly.bundle")
    ben.type("SECRET ", dossier=dossier)
    meet(mal, ben)
    if "SECRET" in mal.cat():
        yield "Mal, whose removal he had heard of, reads Ben's new text"


tell(story)
