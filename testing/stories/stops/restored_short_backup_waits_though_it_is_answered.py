"""Ann's parcel expires before the archive collects it. The archive is restored from a backup that awaits that work.
The hub then brings the work, with Ann's answer. Its backups still fail. In the control it syncs with each colleague instead, one at a time.

Promise: 27.
Right: they fail until the work has come, and then pass.
Cause: tideline-node dossier/short_backup.rs took no answer at a hub for the end of the wait.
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
    for folder in "dossiers", "records":
        shutil.rmtree(archive.home / folder)
    archive.ask("bundle", "read", file)
    if FAULT:
        visit(archive, ben, archive)
    else:
        meet(archive, ben)
    assert archive.cat() == "start"
    if nightly(archive, "tuesday.bundle")[1]:
        yield "the backup passes for whole without Ann's work"
    if FAULT:
        visit(ann, ben, archive, ann, ben, archive)
    else:
        meet(archive, ann)
    assert archive.cat() == "late start"
    if not nightly(archive, "wednesday.bundle")[1]:
        yield "backups still fail, with all the work"


tell(story)
