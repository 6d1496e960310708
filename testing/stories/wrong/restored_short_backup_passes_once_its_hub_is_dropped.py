"""Ann's parcel expires at one of two hubs, and the archive is restored from a backup that awaits it. Ben, who lacks it too, drops that hub
and answers at the other. The archive's backup passes for whole. With CONTROL=1 he drops nothing.

Promise: 27 and 76.
Right: backups fail until the work has come, and then pass.
Cause: node dossier/short_backup.rs asked only the listed hubs whether anything was missed.
"""
from office import *
from hubs import Hub, days_pass, office, visit
from upkeep import nightly


def story():
    first, second = Hub("first"), Hub("second")
    ann, ben, archive = office([first, second], "Ben", "Archive")
    ann.grant(ben, "admin")
    visit(ann, ben, archive, ann, ben, archive)
    second.stop()
    ann.type("late ")
    visit(ann)
    second.up()
    days_pass(31, first, second)
    visit(archive)
    file, has_succeeded, _ = nightly(archive, "monday.bundle")
    assert not has_succeeded
    for folder in "dossiers", "records":
        shutil.rmtree(archive.home / folder)
    archive.ask("bundle", "read", file)
    if FAULT:
        ben.ask("hubs", "d", "--remove", first.address)
    visit(ben, archive, ben, archive, ben, archive)
    assert archive.cat() == "start"
    if nightly(archive, "tuesday.bundle")[1]:
        yield "the backup passes for whole without Ann's work"
    visit(ann, ben, archive, ann, ben, archive)
    assert archive.cat() == "late start"
    if not nightly(archive, "wednesday.bundle")[1]:
        yield "backups still fail, with all the work"


tell(story)
