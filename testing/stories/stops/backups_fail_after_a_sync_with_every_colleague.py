"""Backups fail for a gap, though every colleague has since synced directly.

Ann's parcel expires while the archive is away. The archive then syncs directly with Ann and with Ben, who never visit the hub again.
With CONTROL=1 it is away for 29 days.

Promises: 27, 117 (a gap ends when every other member has answered).
Right result: the backup fails until both have synced, and then succeeds.
Cause: only an answer at the hub could end a gap.
"""
from collections.abc import Iterator
from office import *
from disks import meet
from hubs import Hub, days_pass, office, visit
from upkeep import nightly


def story() -> Iterator[str]:
    hub = Hub()
    ann, ben, archive = office([hub], "Ben", "Archive")
    ann.type("late ")
    visit(ann)
    days_pass(31 if FAULT else 29, hub)
    visit(archive)
    meet(archive, ben)
    file, has_succeeded, _ = nightly(archive)
    file.unlink()
    if FAULT and has_succeeded:
        yield "the backup passes for whole, though only Ann holds what expired"
    meet(ann, archive)
    assert archive.cat() == "late start"
    if not nightly(archive)[1]:
        yield "the backup fails, though the archive holds all that its colleagues have"


tell(story)
