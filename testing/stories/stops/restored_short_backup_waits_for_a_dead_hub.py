"""The archive is restored from a backup that awaited Ann's work, and the hub is dead. Ann lists another in its place, and answers there.
The archive has all the work, and yet its backups fail. With CONTROL=1 the dropped hub still runs.

Promises: 27 and 117.
Right: backups pass once a colleague who missed nothing has answered at the listed hub.
Cause: the backup could not name the work that it awaited. Ann's slip now does, so the wait ends when that work comes.
Needs: cc
"""
from office import *
from disks import meet
from hubs import Hub, days_pass, office, visit
from upkeep import nightly


def story():
    first, second = Hub("first"), Hub("second")
    ann, _, archive = office([first], "Ben", "Archive")
    ann.type("late ")
    visit(ann)
    days_pass(31, first, second)
    visit(archive)
    file, has_succeeded, _ = nightly(archive, "monday.bundle")
    assert not has_succeeded
    for folder in "dossiers", "records":
        shutil.rmtree(archive.home / folder)
    archive.ask("bundle", "read", file)
    if FAULT:
        first.stop()
    ann.ask("hubs", "d", "--add", second.address, "--remove", first.address)
    visit(archive)
    meet(archive, ann)
    visit(ann, archive, ann, archive)
    assert archive.cat() == "late start"
    if not nightly(archive, "tuesday.bundle")[1]:
        archive.show("status", "d")
        yield "backups still fail, with all the work"


tell(story)
