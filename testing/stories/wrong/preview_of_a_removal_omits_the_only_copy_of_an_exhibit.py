"""Ben attached a deed, and nobody has fetched it. Ann removes him, and the preview does not say that its only copy goes with him.
Every `bundle write` then fails, with a hint to fetch it. With CONTROL=1 she has fetched it first.

Promises: 38 (acts are previewed), 27.
Right result: the preview names the exhibit.
Cause: a removal's preview counts operations, and does not ask who holds the exhibits that stay.
"""
from office import *
from disks import admit, offline_founder
from moves import attach, fetch


def story():
    ann, ben = offline_founder("Ann"), Peer("Ben")
    admit(ann, ben)
    attach(ben, "title-deed")
    ben.up("--manual")
    ann.ask("sync", "d", "--with", ben.address)
    assert FAULT or fetch(ann, "title-deed")
    ben.stop()
    assert "title-deed" in ann.show("exhibits", "d").stdout
    removal = ann.show("revoke", "d", "Ben", "--yes")
    assert removal.returncode == 0
    backup = ann.show("bundle", "write", "d", PLACE / "nightly.bundle")
    if backup.returncode and "title-deed" not in removal.stdout + removal.stderr:
        yield "the only copy of the deed went with Ben, and the preview did not name it"


tell(story)
