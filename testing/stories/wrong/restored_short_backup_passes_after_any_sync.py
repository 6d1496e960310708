"""Ann's parcel expires before the archive collects it. The archive is restored from a backup that awaits that work.
It syncs with Ben, who lacks the work too, and its next backup passes for whole.

Promise: 27 and 76.
Right: backups fail until the work has come. In the control its disk is not lost.
Cause: tideline-node dossier/open.rs calls `note_rest_of_backup` as soon as any one peer is in sync.
"""
from office import *
from disks import meet
from hubs import Hub, days_pass, office, visit
from upkeep import nightly


def story():
    hub = Hub()
    ann, ben, archive = office([hub], "Ben", "Archive")
    ann.type("late ")
    visit(ann)
    days_pass(31, hub)
    visit(archive)
    file, has_succeeded, _ = nightly(archive, "monday.bundle")
    assert not has_succeeded
    if FAULT:
        for folder in "dossiers", "records":
            shutil.rmtree(archive.home / folder)
    archive.ask("bundle", "read", file)
    meet(archive, ben)
    assert archive.cat() == "start"
    if nightly(archive, "tuesday.bundle")[1]:
        yield "the backup passes for whole without Ann's work"


tell(story)
