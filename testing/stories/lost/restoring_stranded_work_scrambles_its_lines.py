"""The block of one unsynced comma is spoilt. Ann had since written a lease, line by line, in blocks that are all intact.
`excluded` shows it, and `restore --all` signs it, with its lines in another order and run together. Nothing says so, and this is its only copy.

Promises: 90 (edits after a lost one can be restored), 1, 33.
Right result: the restored lease reads as she wrote it.
Cause: core pack/stranded.rs:146 (`Sheet::left_of`) ignores `Anchor::is_line`, and puts each insertion right beside its anchor. Whole lines sort last there.
"""
from office import *
from disks import *

LINES = ["The tenant shall:", "\npay the rent.", "\nThe tenant shall not:", "\nsublet the flat."]


def story():
    ann = offline_founder("Ann")
    comma = written_by(ann, lambda: ann.type(","))
    for nth, line in enumerate(LINES):
        ann.type(line, "lease", at=len("".join(LINES[:nth])))
    assert ann.cat("lease") == "".join(LINES)
    if FAULT:
        spoil(ann, comma)
    ann.show("accept-loss", "d", "--yes")
    ann.show("restore", "d", "--all")
    leases = [ann.cat(it["name"]) for it in ann.ask("list", "d") if it["name"].startswith("lease")]
    if leases != ["".join(LINES)]:
        yield f"the lease comes back as {leases}"


tell(story)
