"""A backup says that it awaits work and names none, as after a gap at a hub. A copy that is made from it backs up as whole.

Promise: 27 and 76.
Right: its backups fail until a direct sync, a later whole bundle or `accept-loss`. An earlier whole bundle is not enough.
Cause: tideline history/transfer.rs, `read_bundle`, kept nothing of the extent.
"""
from office import *
from disks import *
from upkeep import nightly

EXTENT_AT, AWAITS_WORK = len("tideline bundle 7\n") + 32, 4


def story():
    ann, readers = offline_founder("Ann"), [Peer(name) for name in ("Ben", "Cal", "Dee")]
    for reader in readers:
        ann.grant(reader, "reader")
    earlier, short = nightly(ann, "sunday.bundle")[0], PLACE / "monday.bundle"
    image = bytearray(earlier.read_bytes())
    image[EXTENT_AT] = AWAITS_WORK * FAULT
    short.write_bytes(image)
    ann.type("The report. ")

    remedies = [lambda it: meet(it, ann), lambda it: carry(ann, it), lambda it: it.run("accept-loss", "d", "--yes")]
    for reader, remedy in zip(readers, remedies):
        for file in short, earlier:
            reader.ask("bundle", "read", file)
        if nightly(reader, f"{reader.name}.1")[1] and FAULT:
            yield f"{reader.name}'s backup passes for whole"
        remedy(reader)
        if not nightly(reader, f"{reader.name}.2")[1]:
            yield f"{reader.name}'s backups go on failing"


tell(story)
