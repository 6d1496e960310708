"""The block of one unsynced comma is spoilt. The striking in Ann's later document is lost, though its block is intact.
After `accept-loss` and `restore --all`, her lease reads a plain "The rent is 400900 pounds", with no word of what was dropped.

Promises: 1, 90 (edits after a lost one can be restored), 33.
Right result: the restored lease has its striking.
Cause: core pack/stranded.rs:104-131 replays no formats from the blocks that follow a lost one.
Fails with: the striking is lost, and the lease reads
"""
from office import *
from disks import *
from clients import apart, id_of, make, reading


def story():
    ann = offline_founder("Ann")
    comma = written_by(ann, lambda: ann.type(","))
    apart(ann)
    make(ann, "lease", ["The rent is 400900 pounds."], [("strike", "400", "1")])
    ann.stop()
    if FAULT:
        spoil(ann, comma)
    ann.show("accept-loss", "d", "--yes")
    ann.show("restore", "d", "--all")
    apart(ann)
    names = [it["name"] for it in ann.ask("list", "d")]
    leases = [line for name in names for _, line in reading(ann, id_of(ann, name)) if "rent" in line]
    if not any("<strike>400</>900" in line for line in leases):
        yield f"the striking is lost, and the lease reads {leases}"


tell(story)
