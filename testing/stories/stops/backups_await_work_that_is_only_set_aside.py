"""Backups fail for awaiting work that has come, and is only set aside.

The archive takes Dee's report of 4 MB in a sync that finishes. A hub then tells it that Ann has made Dee a reader, so the report is excluded and set aside. From then on
the archive says that it waits for work which Dee showed "in a sync which did not finish", and every backup fails `verify`, though it holds the report.
With CONTROL=1 the report has 2 MB, and is not set aside.

Promises: 27 (a bundle is the whole history), 76.
Right result: nothing is awaited, and the backup passes.
Cause: node dossier/awaited.rs. Its record goes on naming work that has come, and `is_missing` looks only in the loaded graph.
"""
from office import *
from disks import meet
from hubs import Hub, office, visit
from upkeep import nightly


def story():
    ann, archive, dee = office([Hub()], "Archive", "Dee")
    dee.put("report", prose(4 if FAULT else 2))
    assert meet(archive, dee).returncode == 0
    ann.ask("grant", "d", dee.key, "--role", "reader", "--yes")
    visit(*2 * [ann, archive, dee])
    assert len({peer.ask("status", "d")["operations"] for peer in (ann, archive, dee)}) == 1
    if not nightly(archive)[1]:
        archive.show("status", "d")
        yield "the backup fails, though the archive holds everything"


tell(story)
