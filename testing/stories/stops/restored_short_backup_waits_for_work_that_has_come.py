"""Ann's parcel expires before the archive collects it. The archive is restored from a backup that awaits that work.
The hub then brings the work, and the archive reads Ann's whole bundle too. Its backups still fail.

Promise: 27, and the manual: it "waits for a direct sync or a later whole bundle".
Right: they pass. In the control its disk is not lost.
Cause: tideline history/transfer.rs, `brings_rest`, wants a bundle that adds operations, and no answer at a hub ends the wait.
"""
from office import *
from disks import carry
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
    visit(archive, ann, ben, archive, ann, ben, archive)
    assert archive.cat() == "late start"
    carry(ann, archive)
    if not nightly(archive, "tuesday.bundle")[1]:
        yield "backups still fail, with all the work and after a whole bundle"


tell(story)
